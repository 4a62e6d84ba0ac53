# 3701: A move deleted the only copy of its rows

## Problem

An independent test of moves replaced two disks of a move's source during the copy, and ran `force-rejoin`. The target had 16,384 rows that the source had lost.
Afterwards it had none, although the quarantine should list them as an `unfinished move`.

## Causes

1. An overridden shard answered `ExportRows` before its recovery, on the argument that the move could not commit. It need not commit to do harm: the copier took
   the lost rows for deleted ones, and deleted them on the target.
2. An attempt gives up after 60 s without its source, and the abort deleted the hidden partitions at once. An operator who needs more than a minute to run
   `force-rejoin` therefore always lost them. This was found by reading. With a wait of 80 s before the override,
   the script lost all 12,288 copied rows on 0.4.0, and kept all 16,384 with the fix (one run each).

## Fix

1. Until an overridden shard has recovered, it answers only `ListPlacements`. By then a tenant with a running move is fenced, and its targets refuse the attempt's imports.
2. From cluster version 5, `Cancel` ends the freeze and keeps the hidden partition. Once all shards of the attempt have applied it, the targets get `Finish`, which deletes the partition, and the home
   shard gets it last. An overridden source refuses `Cancel` until the tenant is fenced, so its reply proves that it has lost nothing.

`Finish` has no effect on a target at version 4, so the coordinator sends it at any version, and no partition remains if the version rises in between.

A partition can now outlive its attempt on a shard that an override has rolled back to between the two steps. If it is empty, no comparison notices it, and a later
`Switch` would promote it over the shard's rows. The first step of each attempt on a shard therefore deletes it.

| Option | Verdict |
|---|---|
| Send `Cancel` to the sources first | The home shard must abort first, and it can be a target. The other shards would also stay frozen while a source is down. |
| Wait only for the sources' replies | Frees memory earlier if another target is down, but the coordinator would need partial results. |

## Cost

An abort takes one more commit. While a shard of an aborted attempt has no leader, the other targets keep their hidden rows in memory. A purge already waits for the move's end.
`quarantine export` cannot read a shard whose override is pending.

## Tests

`overridden_shard_exports_no_row_to_a_move_before_it_has_recovered`, `abort_keeps_the_copy_of_a_source_that_has_lost_its_rows`,
`abort_deletes_the_copy_once_the_source_has_cancelled` and `empty_partition_of_an_aborted_move_replaces_no_rows_in_a_later_one`. The model checker covers the new step.
The first, second and fourth failed in a build with their part of the fix disabled.
