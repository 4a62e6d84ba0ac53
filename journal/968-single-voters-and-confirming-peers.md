# 968: A peer's confirmation does not end the single voters' waits

The independent test of the rejoin fixes found three [waits after a reboot](502-single-voter-waits.md). [965](965-restarts-without-the-catalog.md) lets any
serving node confirm a starting one, so I checked whether that ends them. It does not, and nothing was changed.

A single voter's disk may be a restored copy from before its group moved. Each row is such a history, in which the running nodes
have exactly the files and messages of the ordinary reboot. Resuming would fork the log, and lose the writes on one side.

| Wait | Second history |
|---|---|
| A shard on n0; after a power loss, n0 and n1 run and n2 stays down | n1 was cut off. n0 and n2 committed the shard's move to n2, which acknowledged writes. n0's disk was restored. n1 confirms the old placement. |
| The catalog on n0; n1 is down | n0 was drained, so the catalog moved to n1. n0's disk was restored. |
| The last node, with removed nodes in `--join` | Nodes were added at those addresses, and the catalog grew. They are down, and the disk was restored. |

The rule of 965 would carry over if a single voter moved only after every node knew of the move. For a deletion, that rule applies
only after a majority is lost. Here, any unreachable node would block an ordinary drain or a higher replication factor, and the
other two waits have no peer to ask. [745](745-waits-that-remain.md) lists the other restrictions. The three scripts remain.
