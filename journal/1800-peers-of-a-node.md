# 1800: Six peers for each node

**Problem.** New shards reused voter sets, so that few pairs of nodes could cost a shard its majority (journal 146). The 12 nodes of `peak` thus
formed four fixed triples. A rack's loss added 50% to four nodes and nothing to the other six, and no choice of replica could change that. With the
load spread evenly, a sixth of the nodes adds 20%. The capacity with a rack down was therefore at most 80% of what the hardware allows.

## Options

The figures are from the real planner in a model (`planner/tests/peers.rs`), for shards with equal load. Each entry has the pairs of nodes that share
a shard, and the load of the busiest node after the worst rack loss, over that before it: first if clients divide a shard's reads equally,
then if they shift reads until its replicas are equally busy.

| Limit of peers, and tie-break | 6 racks of 2, 56 shards | 9 racks of 4, 48 shards | 9 racks of 16, 384 shards |
|---|---|---|---|
| 2, as before | 12; 1.50, 1.50 | 36; 1.50, 1.50 | 144; 1.50, 1.50 |
| 4, least shared nodes | 21; 1.50, 1.50 | 72; 1.25, 1.12 | 288; 1.25, 1.12 |
| 8, least shared nodes | 49; 1.43, 1.20 | 140; 1.25, 1.13 | 572; 1.25, 1.14 |
| None, least shared nodes | 60; 1.25, 1.20 | 140; 1.25, 1.13 | 1,131; 1.31, 1.13 |
| 4, least shared racks | 24; 1.29, 1.20 | 72; 1.25, 1.12 | 288; 1.25, 1.12 |
| The same, then least shared nodes | 21; 1.50, 1.50 | 72; 1.25, 1.12 | 288; 1.25, 1.12 |
| **6, least shared racks, then nodes** | 34; 1.29, 1.20 | 110; 1.25, 1.13 | 434; 1.25, 1.13 |
| The floor | 1.20 | 1.125 | 1.125 |

- I first counted shared shards for each pair of nodes. What fails together is a rack, so a node's peers must be in different racks.
- Four peers suffice in theory, and one tie-break reached the floor with them. That was luck: any small change to the order left the last three nodes
  of a round with only each other, and the limit then kept them apart from the rest.
- Applying the limit only if both nodes have reached it repaired that, but let the pairs grow with the shards: 763 instead of 434 with 1,024 shards.
- Six gives the greedy choice enough freedom in all of these clusters.

The old order also kept the voter counts within one of each other, by always taking the rack with the most free nodes. That rule now applies only when
a rack must be used. Leaders had been even because the sets were equal, and now need some passes of local search.

## Cost

Three times as many pairs of nodes share a shard, so a random double failure is three times as likely to stop some shard, and then stops a third as
many. The expected number of stopped shards is the same. A rack's loss still stops none.

With one replica for each node, as with 48 shards on 144 nodes, a node has two peers whatever the limit. Only read replicas spread its load there.
A cluster that an earlier release has placed keeps its triples, since no cost term moves a voter to gain peers.
