# 922: An unnamed backfill stored into a deactivated generation

**Found by** reading the fix of [784](784-alias-of-deactivated-generation.md), which refused only queries, upserts and vector updates.

**Fix.** From cluster version 3, a shard applies the same check to each vector of a backfill. The router already did for
batches with unequal shapes.

**Cost.** A backfill that prepares a rollback must name the deactivated generation.

**Test.** `backfill_of_a_deactivated_generation_needs_its_name`.
