# 068: Finishing the Qdrant subset

## Problem

The first subset (022) refused calls that ordinary applications make: payload edits, conditional
writes, the stock `update_vectors`, and LangChain's MMR search.

## Decisions

- **UUID spellings.** LangChain writes ids without hyphens, and Qdrant treats all spellings as one.
  The first plan normalized them in the HTTP layer alone. An MD5 id written over gRPC would then be
  unreachable over HTTP, and deleting it would succeed without effect. So the conversion is in
  `ItemId`, and validation refuses other spellings from generated gRPC clients.
- **Missing ids in an edit.** Qdrant applies the edit to the existing ids and then answers 404. Here
  4xx promises no effect, so a missing id refuses the edit. The first version read the ids before the
  write, which was wrong (journal 076). The shard now checks them when it applies the entry.
- **`update_vectors` without a version** is now accepted, which overturns 022. The caller asked for
  an unconditional write, and the version-checked backfill has its own route.
- **MMR** runs on the receiving node, over the merged candidates. Shards know nothing of it.
- **The OpenAPI document is a file, not derived from types.** Most request fields are raw JSON values
  to the parser, so a derived schema would say nothing. A test sends a request for each operation,
  validates both bodies, and checks the route table against the document. The same requests drive
  the permission test, so a new route cannot skip it.
- **Limits apply while parsing.** A 64 MiB list of zeros as an id was expanded to 32 bytes for each
  element before any check. A batch of queries had no bound on its total result size.

## Qdrant's own tests

Run against three nodes, from copies outside this repository.

| Suite | Cases | Passed |
|---|---|---|
| Qdrant 1.18.3 `tests/openapi`, without the two snapshot files | 874 | 83 |
| The same, with sparse vectors removed from the common fixture | 874 | 147 |
| qdrant-client 1.21.0 congruence tests: 16 files, gRPC cases sent over REST | 246 | 78 |

Most cases stop at a named refusal, in the first suite mainly because its fixture has a sparse
vector. The other failures of the last two rows showed four faults, all fixed:

- Collection info had placeholder values below the minimums of Qdrant's schema. The Python client
  does not check them, so no test of ours had noticed.
- MMR with an offset took `limit + offset` candidates by default. Qdrant takes `limit`.
- A query without a vector scored 0, not 1.
- An unknown name in `with_vector` was ignored. It was fixed after these counts; the test also
  expects Qdrant's exact message.

The rest expect Qdrant's wording, status 422, its settings and metrics, or the removed sparse points,
or show the differences that docs/http-api.md lists. Two of those change results without an error:
`1` matches a stored `1.0`, and nested arrays are flattened at any depth. They are the semantics of
the native filter, and were kept.
