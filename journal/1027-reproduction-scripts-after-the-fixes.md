# 1027: Reproduction scripts that the fixes outdated

Eleven of the scripts that first showed the bugs of 0.2.0 stopped passing although their bugs were fixed. An independent test adapted
each as below. On 5bf016e they then passed, with and without their controls. All still showed their bugs on 0.2.0, except
`moves_multiply_deduplication_records`, which timed out there.

| Script | Change |
|---|---|
| `tenant_deletion_retry_after_move_deletes_twice` | Accept 504 "opposite change" for the retry; still check the count. |
| `opposite_changes_leave_shards_different` | After that 504, send the intended change again; the shards must then be equal. |
| `idempotency_keys_fill_shard`, `moves_multiply_deduplication_records` | Open new connections for the last requests: `vars(cluster.thread_state).clear()`. |
| `old_backup_command_loses_moved_tenant` | Wait for a cluster version of at least 2. |
| `restore_removes_alias_from_one_shard` | Name `v1` in the first upsert, and activate it before the unnamed ones. |
| `override_during_restore_reports_success` | Accept the override's refusal; the restore must still have all items. |
| `pause_bypasses_voter_deletion_guard` | The planner moves the group back, so require readable items instead of kept replicas. That no longer exercises the pause; a second script did, and passed. |
| The script of overwritten entries that pass as committed | Wait 3 s after killing the third node, for its demotion. |
| The script of a power loss during a rewrite | Kill at 300,000 written bytes with an unsynced batch. |
| `shard_alert_stays_silent` | Also accept the series `raftvec_shard_voters`. |
| The load harness | Send `host: 127.0.0.1`. |

Three more were adapted later, and also still show their bugs on 0.2.0.

| Script | Change |
|---|---|
| `proxy_switches_to_other_cluster` | Pause nodes 0 and 1 while the other cluster is initialized. |
| `proxy_drops_partial_write_details` | Use a keyed deletion in a collection with one replica and a dead node. |
| `override_stays_armed_during_catch_up` | Crash 12 s into the catch-up, since `applied_index` now stays 0 during it. |
