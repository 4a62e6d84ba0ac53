# 099: Repair must not overload a healthy node

## Problem

On 144 machines, a node was lost for good. Repair put its 3.3 GB replica on a node that already used
4.6 GB of its 8 GB, and the kernel killed that node during the download. The planner counted replicas
and knew no sizes. After the loss of a rack, each repair would have killed another node.

## Options

| Option | Assessment (only the last was built) |
|---|---|
| The target refuses a download that does not fit | It cannot easily tell a move from the recovery of its own replica, and the planner would retry node after node. |
| Compare the size with `MemAvailable` | That counts mapped replicas as free, and misses replicas that are still downloading. |
| Heartbeats carry sizes and capacities, and the planner accounts by placement | One rule covers repair, drain and rebalancing. A node's own recovery never passes through it. |

The killed node used 1.4 times a replica's size, so the memory factor is 1.5. The disk factor is 2,
for the fallback snapshot. If no node qualifies, the shard keeps two replicas, which is safer than
taking a replica from another shard.

## Limits

The check runs when a move starts. Growth after that, and the placement of a new, empty collection, are
not limited. The rule was tested in the planner's model and on simulated nodes, not on those machines.
