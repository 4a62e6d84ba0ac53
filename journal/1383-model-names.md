# 1383: A generation records its model's name

**Problem.** A MiniLM vector with `using="e5"`, both of 384 dimensions, got 200 and unrelated hits.

**What no server can decide.** A vector is a list of numbers, and any list of the right length is a valid vector
for a model that the server does not know.

- A client that has switched models and names neither model nor generation sends the same bytes as an old client
  could. Refusing the request would also refuse that old client, which the unnamed alias exists for.
- A vector update without a version, computed from an outdated text, is the same request as one from the current
  text. The server does not know which fields were embedded, or when the client read them.
- A statistical test, such as the distance to the stored vectors, would refuse unusual but valid queries, and pass a
  fine-tuned version of the same model.

The two scripts in `tests/known_issues` for the first two cases therefore stay. The client must name its model,
and send versions with a backfill.

**Decision.** `GenerationSpec.model` is set at creation, and `Vector.model` is optional in each request. The check is
beside that of the dimension, on the shard, in the router's check of a batch for several shards, and in import.

| Question | Choice |
|---|---|
| A name for each request, or for each vector? | Each vector: a dual write has two models, and the name follows its vector through every split of a batch. |
| A body field or a header in HTTP? | A header, which unmodified Qdrant clients can send. The copies of the name are reserved in the memory budget. |
| A named model for a generation without a record? | Refused. The typical mistake is a client of the new model that reaches the old, unrecorded generation. |
| Can a record be added later? | No. An immutable spec cannot differ between shards. |

The field raised `Vector` from 56 to 80 bytes. A gRPC upsert of tiny items then allocated 55.9 MB against a
reservation of 47.8 MB (45.2 MB before), so `MEMORY_PER_ELEMENT_BYTES` went from 192 to 224.

| Event | Effect |
|---|---|
| Move, split, added shard, rename | The spec is part of the schema that shards adopt. Copied rows name no model. Tested. |
| Backup and restore, empty or old disk | The tagged snapshot and the catalog store the spec as protobuf. A shard whose first spec has a model starts at format version 4, because the earlier format would omit it. Restore is tested. |
| Addition | A repetition with another model gets `ALREADY_EXISTS`. Tested. |
| Backfill, vector update, conditional upsert | Checked like an upsert. Tested. |
| Keyed retry | The header is not part of the key, so a retry repeats the first answer. |
| Drop, tenant deletion, payload edit, purge, full disk, tenant key, proxy | No interaction |
| Rolling upgrade | 0.3.0 would ignore both fields, so they are refused before cluster version 4. Tested. |
