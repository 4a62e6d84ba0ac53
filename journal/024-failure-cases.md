# 024: Failure cases reported for other vector databases

**Problem.** Twenty-two kinds of fault that users of other vector databases have reported needed a
test each on real processes.

**Method.** The tests are in `crates/raftvec/tests/failure_cases`, unless marked `promises` or
`http`. At their small sizes they take 93 s on two cores and assert no timing. The figures are from
one run with `RAFTVEC_FULL_SIZE=1` and release nodes on an 8-core VM, during which the fixes below
were made. Most scenarios had four cores for all three nodes. Those marked * shared them with other
scenarios, so their timings are upper bounds.

| Scenario | Test | Result |
|---|---|---|
| 50,000 single upserts with filtered deletes, crash | `small_writes_and_filtered_deletes_are_replayed` | Ingest 88 s, restart 3.1 s* |
| Crash during a backfill of 500,000 | `backfill_and_live_writes_continue_through_a_crash` | Ready in 5.3 s*, no failed write |
| 100,000 items overwritten 20 times | `overwrites_do_not_accumulate_in_snapshots` | **Misses 2x:** restart 0.34 to 2.26 s; disk after 20 idle seconds 164 to 586 MB. Snapshot files after further saves: 114 to 119 MB |
| Restart with a cold page cache | `restart_with_a_cold_page_cache_fails_no_query` | No failed query. **Misses 50 ms:** p99 85 ms* |
| Marker query on a restarted replica | `promises`: `restarted_replica_answers_nothing_until_it_has_caught_up` | Existing test |
| Rolling restarts under writes | `rolling_restarts_under_writes_leave_identical_replicas` | No failed write |
| 5,000 deletes missed and trimmed | `replica_that_missed_trimmed_deletes_does_not_return_the_items` | Passes |
| Token read on a cut-off replica | `promises`: `lagging_replica_never_answers_with_an_item_that_the_session_deleted` | Existing test |
| Late backfill of 147 deleted ids | `late_backfill_after_compaction_does_not_restore_deleted_items` | Passes |
| Receiver killed at 30%, sender at 60% | `transfer_resumes_after_crashes_of_the_receiver_and_a_sender` | 170 MB received for a 170 MB snapshot |
| Eight transfers from two donors capped at 12.5 MB/s | `eight_concurrent_transfers_finish_under_load` | 346 MB in 19 s. **Misses 50 ms:** p99 52.5 ms*. The proxy is the only cap: transfers are not paced |
| 3x writes for 5 minutes with a slow disk | `write_overload_with_a_slow_disk_loses_nothing` | Passes; see [019](019-overload.md) |
| Volume 95% full, half of 200,000 deleted | `deletes_free_space_on_nearly_full_volumes` | Failed, then fixed: snapshot files 228 to at most 128 MB |
| Ballast file during a snapshot | `disk_that_fills_during_a_snapshot_recovers_without_a_restart` | Passes |
| Dropped writes, cut log, zeroed header | `writes_dropped_by_the_disk_are_restored`, `truncated_log_is_repaired`, `zeroed_log_header_is_repaired`, `zeroed_segment_header_is_repaired` | Ready in 0.12 to 0.22 s, with a warning |
| Crash in a snapshot, empty file, flipped byte | `crash_during_a_snapshot_loses_nothing`, `empty_manifest_is_repaired`, `flipped_byte_in_a_snapshot_is_repaired` | Pass; repairs take 0.13 to 0.17 s |
| Nearest 2,000 deleted, 200 rounds of churn | `recall_holds_after_a_deleted_neighborhood_and_churn` | Lowest recall 0.963; 0.990 after a restart |
| 2,000 duplicates and 20 outliers | `duplicates_do_not_disconnect_ordinary_vectors_or_outliers` | Recall 0.996 |
| One tenant, then 9,000 | `many_tenants_need_no_more_memory_or_files_than_one` | Restart 266 and 289 ms*, 248 and 257 MB, 24 and 25 files |
| Heavy writes to 1M beside 500 small tenants | `writes_to_a_large_tenant_preserve_the_recall_of_all_tenants` | On 8 cores: p99 23 ms (small) and 28 ms (large), recall 0.992. On four shared cores it failed: 12% of small tenants' queries were refused |
| Migration with edits and a crash | `promises`: `migration_keeps_generations_apart_through_restarts`, `backfill_skips_items_that_were_edited_deleted_or_recreated` | Existing tests |
| Invalid vectors | `http`: `bad_vector_in_a_batch_stores_nothing_on_any_shard`, `zero_cosine_vector_scores_zero` | Existing tests |

The two volume tests mount a tmpfs in a user namespace. Where the system forbids that, they print a
message and pass without running.

## Faults found

| Fault | Cause | Fix |
|---|---|---|
| On a full disk, deletes never returned space | The fallback snapshot was released only after a successful save, which needed its space | Release it after a failed save too |
| The save still did not fit | It wrote a second index before the rows | On `ENOSPC`, save the rows alone, release the old snapshot, then save the index |
| At full size, two of three replicas did not save at all | Log trimming had lifted them above the reserve, and deletes meet no other condition for a save | An idle replica saves after a bulk change |
| A follower did not trim its log through 180 s of snapshots | It had been the leader, and kept its followers' pins | Only a leader honors pins |
| A leader with a full or stalled disk kept leadership | Heartbeats need no disk | It transfers leadership to a voter whose disk is healthy |

Writes resumed 69 ms after the leader's disk filled, and 2.1 s after its fsync stalled. The balancer
did not return leadership in the next 40 s. A leader transfers at a 2 s write, and a follower is
ineligible at 0.5 s, so that disks which stall together cause no election. A replica whose new vote
cannot reach the disk also stops reporting itself as the leader.

## Open

- After heavy overwrites, an idle replica keeps a fallback snapshot that shares no files with the
  newest, and the log between them. Entry 032 fixes this.
- Deletes free no space if one shard's compacted segments exceed the free space. That needs
  compaction in steps, with a snapshot after each.
- Tenants of one node share its read queue, so a saturated node refuses small tenants too.

## The misses, after the recovery work

One run at full size on `86e8e63`, one scenario at a time on an 8-core VM. The earlier p99 figures
came from shared cores, so part of their improvement is the idle machine.

| Scenario | Result |
|---|---|
| 100,000 items overwritten 20 times | Restart 0.28 s before and 0.29 s after; idle disk use 122 and 107 MB |
| Restart with a cold page cache | p99 6 ms, no failed query |
| Eight transfers on capped links | 347 MB in 16.7 s, p99 22 ms |
| Volume 95% full, half deleted | Passes; snapshot files 70 to 119 MB |
