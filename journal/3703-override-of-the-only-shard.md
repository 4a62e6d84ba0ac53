# 3703: The override of a collection's only shard raised no layout epoch

## Problem

An independent test of moves ran `force-rejoin` on a collection with one shard. `restore-items --undelete` then accepted an earlier list, and revived an item whose
delete the override had lost. A running node that had cached a lost declaration refused that tenant until its restart. With two shards, neither happened.

## Cause

Markers and cached layouts end through the layout epoch. The recovery skipped all its steps for one shard, because there was nothing to compare, and that included raising the epoch.

## Fix

The special case is gone: every collection takes the same steps. Raising the epoch in `FinishOverrideEpoch` would save an entry, but it changes apply, and keeps two recoveries.
The step exists at cluster version 4, so the fix holds during an upgrade if a node of this release leads the shard.

## Cost

Such a shard serves after one more commit and three reads.

## Test

`override_of_the_only_shard_ends_markers_and_cached_layouts`.
It failed in a build with the fix disabled.
