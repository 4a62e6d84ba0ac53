# 421: A session with two collections read an item that it had deleted

**Found by.** The independent test of clients.

**Symptom.** After a delete, a request to another collection and a read of a moved tenant's other shard, a follower
returned the deleted item.

**Cause.** The response header had only the last collection's token. A later response restored an old position of
the written shard, as a dependency of the move.

**Fix.** The header's token carries those of other collections in a field that earlier decoders skip, and each is
merged into the next token of its collection. A comma-separated list would not parse as one token, and would make
every later read linearizable. Nodes of earlier releases still discard the field.

**Cost.** A longer header. Past 16 other collections or 128 of their shards, the session's reads stay linearizable.

**Tests.** `session_keeps_its_positions_across_requests_to_another_collection`,
`session_with_too_many_collections_keeps_linearizable_reads`.
