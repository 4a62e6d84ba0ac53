# 763: Rerouted writes in the log of an earlier shard

Found by the independent test of the operator's tools.

## Symptom

A tenant moved, was written through a node with the old layout, and was deleted. The status was `Purge: complete` while its earlier shard's log held the upsert.

## Cause

A shard refuses a write as `STALE_LAYOUT` when it applies it, because the write may be a retry with a recorded result. The deletion reaches only the shards of the current layout. The home shard of a declared tenant has the same problem.

## Fix

Layout versions never fall, so a leader that knows a newer layout proposes an empty delete with the write's id. A write that was proposed just before the switch still has its data. From cluster version 3, applying it on a shard outside the layout requests a purge. So does the switch on a source shard that has only refused the tenant's writes, and therefore has no record to remove.

The request alone would be correct, but would sweep a shard for each router with an outdated layout.

## Tests

`earlier_shard_purges_a_write_that_reaches_its_log_after_the_move`, `earlier_shard_without_a_record_purges_the_writes_that_it_refused`
