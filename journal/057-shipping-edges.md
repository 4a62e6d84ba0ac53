# 057: Linking on every replica, or shipping edges

## Problem

All three replicas compute nearly the same edges. One could link, and send the changes to the others.

## Experiment

`experiments/edge-shipping` has a small model of the graph that logs each changed word of an edge list.
Every 64 replacements, the log is sorted, encoded as varints and applied to a follower, whose graph must end
up equal. 100,000 x 128-d, three runs on an 8-core AMD EPYC virtual machine, per replacement:

| | Runs |
|---|---|
| Linking and sweeping in the model | 596, 661, 611 µs |
| Encoding | 3.9, 4.4, 3.8 µs |
| Applying on a follower | 1.4, 1.6, 1.4 µs |
| Shipped to each follower | 297 bytes |

The model links on float vectors, so the comparison uses the product's 140 µs (journal 056). These
figures are computed from the measured ones:

| | Every replica links | Edges are shipped |
|---|---|---|
| CPU per replacement, three replicas | 420 µs | 147 µs |
| Cores per shard at 3,200 replacements/s | 1.3 | 0.5 |
| Cores per shard if 48 shards share that rate | 0.03 | 0.01 |
| Bytes to a follower, with the 512 of the vector | 512 | 809 |
| Time until a bulk load is indexed | one replica's | the same |

## Decision

Every replica keeps linking. Shipping does save 65% of the linking CPU, but at the production write
rate that is 0.02 cores per shard, and it makes no load finish sooner.

It would also couple the replicas. Edges name slots, and each replica now frees and reuses slots when its
own searches and saves allow. With shipping, the slowest reader would delay every replica's sweep. A
follower that misses edges would need them retained or a new copy of the index, and a change of the
linking replica would need agreement on the last edge. Today a lost index affects only its own replica.

Shipping becomes worthwhile if every shard takes thousands of writes per second, or with more replicas.
