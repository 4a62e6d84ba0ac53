# Creating a collection with a node down

## Problem

With one of three nodes stopped, a collection could be deleted but not created: 503 after 20 s. `recreate_collection` therefore
left no collection during a rolling restart. A group is initialized only if every voter reports an empty log, so the catalog
placed shards only if `replication_factor` nodes answered.

## Options

| Option | Result |
|---|---|
| Initialize three voters with a majority | Not built. The absent voter's empty log would be indistinguishable from a lost disk, so it changes the model-checked rejoin rule. |
| Any majority of `replication_factor` as the voters | Three of five voters acknowledge on two disks, where five promise three. |
| **One voter less, if the factor is odd** | Two voters acknowledge on as many disks as three do, and four as five. The planner already grows a group to its factor. It needs no new command, so it also works beside 0.3.0. |

The creation now takes 0.2 s. Added shards and restores use the same placement.

## The rolling restart

The returning node is not a voter of the new shards, so it was ready at once, and restarting the next node would have stopped them.
It now fails `/readyz?full=true` until it is their voter. That applies only if every node is needed, and only from the start
until it has been true once. Otherwise raising a replication factor would make all nodes unready together.

## Open

I first wrote that two voters have "the same quorum". Only its size is the same. If a second node fails before the first returns, the
shard stays down with two of three nodes running, whereas three voters would continue. Nothing is lost, and 0.3.0 would have refused
the creation. `cluster status` warns. The fix is the first option above, which was not attempted.
