# 413: A valid upsert got 404 during a split onto added shards

**Found by.** The independent test of resharding.

**Symptom.** The error said that an existing generation does not exist.

**Cause.** The batch check described shards that had yet to switch. They have no schema, so the merged description
had no generations.

**Fix.** The check waits until one of the shards has a schema, and returns `UNAVAILABLE` at the deadline.

**Cost.** None.

**Tests.** `batch_check_waits_for_shards_that_have_yet_to_adopt_the_schema`.
