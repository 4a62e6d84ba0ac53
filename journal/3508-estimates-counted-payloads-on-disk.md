# A shard with payloads on disk was never repaired or restored

## How it showed

An independent test at the limits stored 320 MB of payloads on nodes of 400 MiB with `--payloads-on-disk`, which used under 60 MiB. An equal, empty node never received the shard,
and the empty cluster refused to restore its own backup.

## Cause

The planner's estimate and the restore's subtracted only vectors.

## Fix

A replica reports the size of its sealed rows after their keys, and a node reports whether it has the option. The planner subtracts that size for each such node. From cluster version 5, a snapshot
records the size too. The restore command sends it, and a node with the option subtracts it.

| Option | Why it lost |
|---|---|
| A replica with the option reports a smaller size | The option is set for each node, so a target without it would be overfilled. |
| Derive the size from the item files of any backup | The manifest does not separate ids from payloads, and ids can have 1,024 bytes. |

## What remains

A backup from before cluster version 5 still needs memory for its payloads. So does a shard while no voter serves, since the planner then has only its size on disk.

## Tests

`shard_is_repaired_only_on_a_node_that_leaves_payloads_on_disk` and `backup_is_restored_on_a_node_that_leaves_payloads_on_disk`. Both fail on 0.4.0.
