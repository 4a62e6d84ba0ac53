# 802: A session read a collection after its 404

**Found by.** The independent tests of the clients and of the core.

**Symptom.** After 404, `exists=false` or its own re-creation, a session read the deleted items on a lagging follower.

**Cause.** No log position covers a collection's deletion, and only `DELETE` invalidated the token.

**Fix.** A collection's `NOT_FOUND` has a token without positions, which also covers gRPC and the Rust client. So do
`exists=false`, a creation and `add-shards`. A list or a lookup invalidates a token whose UUID the topology lacks.

**Cost and limits.** The next read is linearizable.

**Tests.** `absent_collection_invalidates_the_token`,
`response_that_reveals_a_collection_deletion_has_a_token_without_positions`.
