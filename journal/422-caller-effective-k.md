# 422: A caller's `effective_k` lowered recall on one shard

**Found by.** The independent test of clients.

**Symptom.** Unrouted gRPC queries with k = 100 and `effective_k` 1 had a recall of about 0.6.

**Cause.** The router passed a query for one shard on unchanged.

**Fix.** It clears the field there too.

**Cost.** One copy of a query that sets the field.

**Tests.** `effective_k_of_a_caller_is_ignored_on_one_shard`.
