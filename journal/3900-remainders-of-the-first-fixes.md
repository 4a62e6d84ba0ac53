# 3900: Remainders of the first fixes

**Found by** the authors of the fixes, nearly all by reading. An independent tester then tried each with real processes, so that it has an expected failure in `tests/known_issues`.
None is fixed. The linked entries have the causes.

## Reproduced

The figures are from four runs of a release build, on four shared cores. Each script showed its bug in all four, except the last, and passed with `--control`.

| Script | Result | Cause |
|---|---|---|
| `delete_by_filter_leaves_part_of_replacement` | Both writes got 200, and 125 to 154 of 300 articles were neither deleted nor complete. | [3204](3204-order-of-replacements.md) |
| `replacements_with_large_filters_mix_revisions` | With 41 URLs in each filter, 99 to 115 of 500 articles were neither revision. With 5, none. | 3204 |
| `refill_of_emptied_tenant_stores_nothing` | 200, and 0 of 100 items | [3210](3210-recreated-tenant-kept-keys-and-activations.md) |
| `refill_of_moved_tenant_stores_nothing` | 200, and 0 of 100 items | 3210 |
| `restore_revives_split_tenant_emptied_by_ids` | 11 of 20 emptied tenants returned, despite `--omit-deleted-tenants`. | [3408](3408-check-for-deleted-tenants-was-inferred.md) |
| `replacement_retry_after_purge_mixes_revisions` | After the router was killed, all 26 retries got 200 and left both revisions. | 3204 |
| `replacement_retry_after_move_mixes_revisions` | Likewise, all 42 | 3204 |
| `restore_revives_partly_deleted_tenant` | 53 of 100 items returned, with a note that the deletion was unfinished. | [3203](3203-recreated-tenant-had-half-its-items.md) |
| `keyed_deactivation_retry_applies_twice_to_moved_tenant` | The retry got 504, and undid the tenant's later activation. | [3207](3207-retry-of-a-change-for-all-tenants-after-a-move.md) |
| `recovery_point_reuses_damaged_object` | The second point after one bit had changed failed to restore, with a checksum mismatch. The shard had 72 MB. | [2031](2031-verifying-reused-objects.md) |
| `replaced_machine_loses_writes_after_force_rejoin` | A linearizable read lacked an acknowledged item, and had a deleted one. An upsert that got 200 then was lost when the third node returned. | [3110](3110-copied-disk-and-cluster-recover.md) |
| `cloned_machine_loses_writes_after_recover` | The same wrong read | 3110 |
| `restored_disk_resumes_overridden_catalog` | A collection that was created after the override got 404. | [3103](3103-demotion-survived-the-override.md) |
| `shard_overridden_without_catalog_resumes_earlier_history` | The same wrong read, with an item that the override had given up | 3103 |
| `keyed_deactivation_retry_applies_twice_with_added_shard` | The retry got 200, and undid the tenant's later activation. | [3705](3705-activation-retries-after-an-override.md) |
| `quarantine_keep_misses_concurrent_index` | Filters ignored 1 to 3 of 60 acknowledged `uuid` indexes. | [3702](3702-added-shard-kept-an-old-schema.md) |

The last is a narrow race. With six trials in a run it showed in 2 of 3 runs, and with ten, as now, in 3 of 3. Pausing the added shard's leader, or slowing the other shard's disks, did not widen it.

Two differ from what reading had suggested:

- **A purge need not be concurrent with a replacement.** It is enough that one starts between a later replacement and a keyed retry. Any tenant's deletion on the shard starts one.
- **A restore omits a partly deleted tenant while the original collection exists,** because the check for deleted tenants asks that. The script deletes the collection first.

`replacements_across_a_move_leave_no_whole_revision` shows the case of 3204 without a retry, in 6 of 802 rounds. The audit of concurrent writers has also met it twice.

## Seen once

Two concurrent replacements left no serial order about 10 s after an upgrade had reached cluster version 5, in 1 of 3,390 rounds, and in none of 3,133 on a new cluster.
A router whose cached cluster version is still 4 requests no order, and the shards accept that. Three runs that aimed at this cause did not show it.

## Tried without effect

- **A restored copy shares no item versions with its original.** Its logs start at the Unix time in microseconds, so a backfill across an alias's switch attached nothing.
- **A shard that is already down interrupts no replacement.** The router first reads all the tenant's shards, and answers 503. The scripts kill the router instead.

## Not tried

- Those that need 0.4.0 or cluster version 4: two earlier collections with equal item versions, a disk that last served under 0.4.0, and an erasure without a record.
- Concurrent restores that fill a disk, and a third round of an abandoned change for all tenants.
- Default activations and a cleared deletion mark after an override has lost a move's commit.
- A moved tenant's dependency without an epoch in a session token.
