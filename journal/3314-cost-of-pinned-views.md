# 3314: The cost of pinned views

[Pinned views](3300-one-view-for-each-request.md) were timed in release builds, on three nodes and the client on four Xeon cores. The machine was
shared, with a load average of about 45 on 32 cores.

## Without writes

The collection had 8,000 items on two shards, each with 64 dimensions and ten sparse terms. One caller sent 1,800 HTTP queries of each kind to both
clusters, in alternating blocks of 60. Each cell has the medians of six runs: the CPU time of all nodes for one query, in µs.

| Query | 0.4.0 | With pinned views | Ratio in a run |
|---|---|---|---|
| Plain | 737, 658, 788, 605, 737, 625 | 776, 710, 827, 622, 728, 661 | 0.99 to 1.08 |
| Hybrid (dense and IDF, fused) | 1273, 1180, 1435, 1207, 1176, 1232 | 1449, 1205, 1429, 1142, 1211, 1247 | 0.95 to 1.14 |
| By id | 1224, 1131, 1546, 1116, 1144, 1097 | 1119, 1078, 1442, 1106, 1107, 1062 | 0.91 to 0.99 |
| Grouped, with two items in a group | 1455, 1426, 1783, 1308, 1315, 1374 | 1233, 1204, 1426, 1079, 1091, 1151 | 0.80 to 0.85 |
| Batch of eight plain ones | 2885, 2632, 3293, 2554, 2511, 3094 | 1836, 1999, 2216, 1825, 1891, 2083 | 0.64 to 0.76 |

The likely cause of the gains is that later reads need no ReadIndex round.

A plain query should pay nothing. Beside the parent commit, it took 0 to 11% more CPU time in nine runs, with a median of 3%, and its median latency rose
by 0.4 to 5.5%. Two clusters of one binary differed by up to 14%, so a single run shows nothing, but no run was faster. The cause was not found: that path gained two small
allocations and larger futures, and the machine had no instruction counters.

## Under writes

For 10 s, twelve callers upserted single items of one shard, and six sent grouped queries. All waited for their answers.

| | Upserts/s | Grouped queries/s | Failed | Resident memory of a node |
|---|---|---|---|---|
| 0.4.0 | 2431, 2798, 3122 | 523, 615, 669 | 0 | 80 to 84 MiB |
| With pinned views | 2045, 2623, 2560 | 1132, 1511, 1449 | 0 | 85 to 88 MiB |

The shard had about 100 items, so this says little about the memory of a large shard's views. These rates need fewer than 1,024 views on a replica. A full
table was tested only in a unit test.

## Under faults

Through a proxy, 4,911 grouped queries, queries by id and batches ran beside upserts, while each of three nodes was paused twice and killed once. None failed, and
the slowest took 0.43 s. With one node of 0.4.0, none of 1,692 failed either, but the searches of a batch then often read different states, as expected.
