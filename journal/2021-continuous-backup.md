# 2021: Continuous backup

## Problem

In a trial, the runbook's restore after a bad bulk delete lost 500 newer items, revived 20 erased ones and made 100 restricted ones public,
because the last backup was older than all that. A recovery point must be at most 60 s old.

## Incremental backups or an archived log

One shard of 120,000 rows at 768 dimensions in 188 tenants of Zipf sizes, 405 MB, with 83 single upserts a second, which is a 48th of the
deployment's rate. Debug build, two loaded cores of a 32-core virtual machine, SeaweedFS over loopback. Only the first design was built; the
log's figures are computed from the vectors' size.

| For each shard and 20 s | Incremental backup, five points | Archived log |
|---|---|---|
| Bytes | 10.4, 20.1, 24.9, 28.5, 16.3 MB; mean 20.0 | 5.1 MB, plus base snapshots |
| From the point's start to its record | 0.7 to 1.5 s | |
| Of that, the forced save | 0.07 to 0.23 s | None |
| CPU of the coordinating thread | 13 ms | The same barrier |
| CPU of the upload, at the 3.3 ms/MB of journal 2020 | 66 ms, 0.3% of a core | 17 ms |
| 48 shards, for a day of retention | 4.2 TB | 1.1 TB, plus 650 GB for each base |
| Restore | Loads the snapshot | Also replays up to a base's interval |

The factor of four comes from the segments at the end of each table, which successive saves merge and write again, and from the index's
deltas. The replica saved by itself about as often as the backup made it.

In one more run, the node's CPU for 21 s of those writes was 12.9 s before the policy, 13.2 s with it and 13.6 s after it, so its cost is below the drift.

Incremental backups were chosen. Their CPU is under 2% of one core for a shard, and they reuse the capture that the fault tests check,
the restore and the purge. An archived log needs a pin against trimming on every replica, which conflicts with the purge's trimming, and a replay before
the restore can plan its repairs. The price is four times the traffic. The figures were not repeated at 3 M rows a shard, where the index's deltas may be larger.

## Decisions

- **The catalog leader coordinates.** The policy is in the catalog, but the progress is not: a commit every 20 s would make every client fetch a topology.
- **The id is the time just after the capture.** That of a manual backup is its start, so it can have later writes, and `--to-time` refuses it.
- **The two kinds do not share a prefix,** since either's retention would remove the other.
- **The source replica is sticky.** Each replica has its own index files, so a change uploads the whole index.
- **Added shards.** A manual backup reads each shard's state to find them. A point asks the catalog after the capture, which costs no download.
- **The coordinator keeps its priority,** because writes wait for its round trips. Saves, uploads and the expiry run on background threads.
  Uploads first shared the threads of peer transfers, which keep 25% of a saturated node. They now have their own, within the 5% of work that can wait.
- **After a failure, all nodes are pinged at once.** Otherwise a lost rack would cost one timeout for each of its nodes that is a source.
- **The expiry reads each record once,** and remembers the newest record of each file. At about six new files for each shard and point, a day has 1.2 M
  entries, which is not charged to the memory budget. That is why the retention is limited to 7 days.

## Events

| Event | Behavior | Test in `backup/continuous.rs` |
|---|---|---|
| A move, a split, added shards | A point is one instant | `every_point_during_moves_to_added_shards_has_each_item_once` |
| Generations, payload edits, keyed retries | As in any backup | Only those of manual backups |
| The leader or the bucket dies | The next leader lists the prefix and continues | `points_continue_after_failures_and_a_new_cluster_restores_each_time` |
| A purge, a deleted collection | The points expire | `purged_tenant_and_deleted_collection_leave_the_bucket` |
| An empty disk | Journal 2023 | `empty_replica_uses_the_bucket_and_recovers_although_it_is_damaged_or_absent` |
| A full disk | The save fails or omits the index; another replica is tried | None |
| The memory limit | A transfer waits for its 12 MiB | None |
| A rolling upgrade | Refused below cluster version 4 | None |
| A tenant's key, the proxy | Refused; the proxy has no route for it | `every_backup_call_needs_an_admin_key_for_all_tenants` |

The fault workload checks the same capture through manual backups. It does not start a policy.

## What stands in the way

**The effect on `peak` was not measured.** It needs an idle machine. By the table, the CPU is small. The risks are the pause of all shards'
writes every 20 s (21 to 58 ms at 48 shards in journal 175), and uploads that are not paced by the network's delay. Under saturation a save
may be deferred for 30 s, so points can then be over 30 s apart. A shard whose source dies uploads another replica's whole index, which delays that
point for all shards. Omitting index files from such a point would avoid it, at the price of a rebuild in its restore.

**Undoing a bulk delete exactly still needs the application's changes since the point.** No pair of states shows a write that came
between the point and the mistake and was deleted by it, or a later deletion of an id that was already absent. The runbook replays those changes
into the restored copy, and a test follows it. Without such a replay, only the log has them. The next step would be to store each point's log entries
beside it, for a quarter more traffic. That needs the pin above, and a replay that skips refused and duplicate entries and follows moves.
