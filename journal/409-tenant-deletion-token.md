# 409: The token of a repeated tenant deletion omitted a shard

**Found by.** The independent test of histories.

**Symptom.** The session read deleted items from a lagging follower.

**Cause.** The router replaced the `NOT_FOUND` of a shard that had already deleted the tenant by a response without
a token.

**Fix.** The response takes the error's token.

**Cost.** None.

**Tests.** `token_of_a_repeated_tenant_deletion_covers_every_shard`.
