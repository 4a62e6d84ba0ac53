# 417: An unforced drop left a split tenant without a complete generation

**Found by.** The independent test of resharding.

**Symptom.** The drop got 200, and no generation could answer the tenant's queries.

**Cause.** Each shard had a complete generation, but not the same one.

**Fix.** The router also checks the merged description.

**Cost.** None.

**Tests.** `drop_needs_one_generation_that_is_complete_on_all_shards`.
