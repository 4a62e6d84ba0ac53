# 1681: Periodic tasks visit few quiescent replicas

## Problem

An idle node with 500 quiescent groups used 0.11 cores, against a target of 0.02. Its tasks made about 60 rounds a second over all
replicas, and each visit is a few cache misses.

## Changes

The host keeps a table of its quiescent groups, so a task can skip one without touching it.

| Task | Before | After | Change |
|---|---|---|---|
| Node reports | 25 | 3.3 | A quiescent replica's report is reused for 5 s, unless the replica has resumed. |
| Vector cache | 20 | 4.0 | `ReplicaScan` |
| Moves and override recovery | 12 | 3.2 | `ReplicaScan` |
| Other leader tasks | 5.0 | 1.4 | `ReplicaScan` |
| Checks of each replica's files | 8.4 | 4.2 | Their interval grows with the node's replicas, up to 4.8 s. |

The figures are ms of CPU a second on each node: the share in one profile, times that run's CPU. Three nodes with 500 empty shards ran on a loaded
32-core virtual machine.

`ReplicaScan` lists the active replicas, and 32 of the quiescent ones in rotation. A node with at most 32 behaves as before. A set of changed replicas
alone would miss the work that time, free memory or a new cluster version makes due.

## Result

Cores on each of three nodes with 500 empty shards, over 10 s from 25 s after the creation. The nodes shared two cores, and the runs alternated.

| Before (aec0abb3) | After, with the changes of journal 1680 |
|---|---|
| 0.132, 0.638, 0.093 | 0.054, 0.045, 0.050 |

In its second run the old build saturated the cores, so its groups had not quiesced. Only in the third was its log idle.

The target is missed. The rest is flat: the scans themselves (11%), the memory samples (6%), the planner (5%), the log's purge check, which decodes every
group's record (5%), the purge task (4%), and the polls between nodes. The idle poll of the index threads still visits every replica. With `ReplicaScan`
it took 1.5 ms a second instead of 8.9.
