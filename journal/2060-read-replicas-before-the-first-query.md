# 2060: Read replicas before the first query

**Problem.** On 144 machines, five shards each got all 2,700 queries/s of the largest tenant. Their 33 read replicas started with the traffic, from saturated
donors, and one took 388 s (journal 2100). A rack was lost before any of them served. Users declare nothing, so the cluster must anticipate the load.

## The estimate

Each replica reports its eight largest tables by the hash of the tenant's name, and one weighted sum for the others. The catalog leader adds a tenant's slices. A shard's
weight is the sum, over its tables, of the tenant's total items times the cost of a request. Nothing is stored except the new reason, which needs cluster version 4.

The cost is the table's size to the power of 0.28. That is a rough fit to about 0.35 ms at 90,000 rows and 0.9 ms at 3 M, and extrapolates to 0.1 ms at 2,000.
The weights are scaled to 15% of the collection's nodes, where the existing rule is purely relative.

| Choice | Rejected | Why |
|---|---|---|
| A shard needs twice the median weight. | The rule alone | With one replica per node, uniform shards are exactly at its limit of 1.5. On a part of a cluster, they would spread over the rest. |
| | Twice the mean | The five largest shards raise the mean, which excludes shards that the measured rule would then copy under traffic. |
| The measurement replaces the estimate for good. | Whenever the load is low | Each pause in the traffic would copy the same shards again. |
| It does so at 2% of the capacity. | At the first read | Polling a collection's description alone showed as 0.03 cores on a shard. |
| One copy for each serving replica | One for each two, as under load | Idle donors: two rounds instead of three or four. |

**A node's speed is unknown before its first reads.** I tested the CPU that its host took during the load as a predictor of the same share under queries. Over 128 nodes the
correlation was 0.32: the worst eighth lost 28%, and the median node 17%. It is not used. A node that is still building an index receives no copy, which excludes only the slowest.

## The model

`planner/tests/expected_load.rs` has 144 nodes of 2 cores and 6,490 MiB, and 150 M rows of 9,000 Zipf tenants in 48 shards. A row takes 1,300 bytes, which is the 60 GB of an empty rack plus the rest of a second
generation, and half of that is assumed to be resident. Its request costs are logarithmic from 0.2 to 0.9 ms, and so differ from the planner's.

| Shards | Read replicas of each |
|---|---|
| The largest tenant's five | 6 to 8 |
| The next three | 3 |
| The next four | 1 |
| The other 36 | 0 |

No node has two busy shards. At 25,000 queries/s with any rack down, reads take at most 21% of a node, against over 60% on two surviving voters. The following 15 minutes of that load add and remove nothing.

**The price is 49 copies, about 200 GB.** Their nodes hold two shards, about 8 GB, so part of their vectors is read from disk, and an empty rack downloads a third more. Three read replicas for each of the five
would meet 70%, but the measured rule would add the others under traffic. The effect of the disk reads on the tail was not measured.

## Real processes

`peak --nodes 72 --racks 9 --rows 300000 --tenants 1000`, undeclared, on four cores of a busy 32-core virtual machine, once. It ended with 61 shards, of which five got three read replicas each, about 4 s after the indexing.
An empty rack's return had no failed query and no incorrect answer. Its latencies mean nothing on those cores.

That run showed that the delay could approach the benchmark's 10 s, because a quiescent replica's report was cached for 5 s. A report of a load or of indexing is no longer cached.
The benchmark had also ignored read replicas when it waited for the placement, and now waits for every copy.

## Moves that gained nothing

| Where | Cause | Change |
|---|---|---|
| 144 machines: 37 `memory_balance` moves | A read replica made its node the fullest, so the voter left and made another node as full. | The bytes of read replicas count on a target, but not on a source. |
| The 72 processes: 18 | The margin was relative, so a few MiB decided between equal voter counts. | A move must gain (1%)². |

## An empty node

Its read replicas waited for its voters for two minutes, and a voter's download took up to 261 s. They now wait for 15 while one downloads. No test covers that limit.
