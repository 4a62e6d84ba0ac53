# Creating a thousand shards

## Problem

`shard_number=1001` left the catalog of three busy nodes without a leader for minutes. On three cores that three nodes shared, 0.3.0
showed it without any other load: 26,000 logged leader changes in 40 s, and then the creation was aborted, because the nodes' heartbeats
had timed out.

An active group sends heartbeats and ReadIndex requests, and a thousand need more than a core. Idle groups quiesce after 5 s, but
all were active at once. The queues then delayed every message, the catalog's too. That state sustains itself: a delayed node poll
resumes all groups, and a group cannot quiesce while one of its requests is under way.

## Steps

Release builds, three nodes on three cores of a loaded machine, one run for each row.

| Change, in addition to those above it | Result |
|---|---|
| A node starts 64 replicas at a time, and a new group quiesces after 133 ms | Reached about 830 shards in 35 s, lost the catalog's leader, was aborted, and began again. |
| A leadership transfer no longer resumes all groups of the node. The node poll's timeout grows with the replicas, up to 4.8 s, as does the wait for the consent to quiesce. | Created in 12 s, with a leader throughout. Deleting another collection of one shard then caused the same overload, which had not ended 50 s later. |
| A deleted replica no longer resumes all groups | The deletion has no effect on the others. |

The transfer showed in a simulated test, in which 381 of 400 groups became active at once. A resumed leader that cannot confirm its
followers advances the node's generation, and during a transfer it cannot. Confirming before the transfer did not help, because the
two confirmations race. The leader now waits for a successor first.

With three busy loops on the same cores, 50 s for each run, alternately:

| | 0.3.0 | Now |
|---|---|---|
| Creation | Unfinished in 3 of 3 runs | 16, 22 and 15 s |
| Samples without a catalog leader | 8, 8 and 9 of 9 | 0 of 47 |
| Failed writes to another collection | 6, 7 and 6 of 9 | 0 of 47 |

The cost: on a node with 128 or more replicas, an idle group notices a silent leader later. A request resumes it at once, and a
process that exits is noticed as before.

## Open

A node's failure resumes every group that it shared, and those stay active. With 1,000 shards on nodes of one core, 14 of 15 catalog
reads failed 30 s later, in two runs. With 100 shards none did. The fix is one heartbeat for each pair of nodes, or quiescence
without the demoted voter. Neither was attempted. A restore still starts all its replicas together.
