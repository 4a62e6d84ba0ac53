# 1003: An oversized payload edit applied on the other shards

**Found by** the independent test of routing. It is the rest of [782](782-refused-vector-update.md).

**Symptom.** An edit that made one stored payload too large got 504, and edited the items of the other shard.

**Cause.** Only an item's shard knows the size of its edited payload, and the router sent all parts at once.

**Fix.** From cluster version 3, an edit that spans shards first gets a dry run on each. The leader's plan checks the limits. A refused
part goes first, as in [783](783-retry-of-refused-edit.md), so a retry stays refused and the retry of an applied edit succeeds.

**Cost and limits.** Such an edit has one more commit on each shard, and evaluates its filter twice; not measured. It is refused while
one of its shards is unavailable. A write between the dry run and the edit can still cause a 504.

**Test.** `edit_that_makes_one_payload_too_large_applies_on_no_shard`.
