# 1051: The recovery after an override deleted rows that no other shard had

**Found by** the independent test of the operator's tools.

**Symptom.** A replica was stopped while a tenant moved twice or was split, and `force-rejoin` continued from it. It held all
200 items. Afterwards the tenant had none, or 105 after the split.

**Cause.** Each shard deleted the rows that the adopted layout assigned to others, whether or not those had them. The one
remedy, a return to the previous layout, covered one recent move whose shards were all rolled back. A frozen shard also
replaced its rows with a copy that could lack the last import.

**Fix.** If a shard of the newest layout has lost its switch, the rows are copied before any shard switches:

1. *Prepare.* Each shard with an older layout deletes the slices that a shard with a newer layout has. Each id then has one
   holder, apart from hidden partitions.
2. *Import.* The remaining rows and hidden partitions go to their new shards, where the greater item version stays.
3. *Switch* and *release*, as before.

A shard is prepared once and imports only until it switches, so several nodes can run these steps at once. Shards report whether
they are overridden, because only an intact frozen shard has a complete copy.

| Rejected option | Reason |
|---|---|
| Choose the layout that keeps the most rows | After a split over three shards, or a change of both sizes, no layout fits the remaining rows. |
| Run the copy as a new move | The leaders of two overridden shards would abort each other's attempts. |
| Merge all rows by version, without the first step | Items that an intact shard has deleted would return. |

**Cost and limits.** The overridden shards serve only after the copy, which needs memory on its targets as a move does. The copy
of a move that no shard has committed is discarded. An unfinished copy can restore an item that was deleted during that move.

**Tests.** `rollback_of_any_shards_after_several_moves_keeps_the_latest_remaining_rows`,
`rollback_during_the_last_of_several_moves_keeps_the_latest_remaining_rows`,
`recovery_that_another_node_finishes_keeps_the_rows_and_later_writes`.
