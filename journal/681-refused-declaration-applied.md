# 681: A declaration got 503 although it had applied

**Found by** the independent test of the clients. The route declares a tenant on its home shard and then creates it on
the chosen shards, and returned the second write's refusal unchanged. A shard key with `shards_number` did the same.

**Fix.** Both routes report a failed creation as `OUTCOME_UNKNOWN`. Repeating the request finishes it.

**Test.** `declaration_that_has_applied_is_not_reported_as_refused`.
