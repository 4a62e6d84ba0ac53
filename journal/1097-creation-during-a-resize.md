# 1097: A creation during a resize got the previous creation's size

**Found by** the independent test of the fixes of tenants.

**Symptom.** Creations with 4, 1 and 4 shards, with deletions between them, ended on one shard. Others got 409, "still moving".

**Cause.** The home shard compared the request with the current layout, which a running move was about to replace.

**Fix.** It refuses the request with `UNAVAILABLE` until the move has ended, and the router retries. That move may take the
tenant off its home shard, so the router's `deleted_layout_version` may also name the previous layout.

**Cost.** Such a creation waits for the move of the empty tenant, and gets 503 if that exceeds its timeout.

**Test.** `creation_during_a_resize_gets_its_own_size`.
