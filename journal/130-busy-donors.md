# 130: The busiest shard on three machines, and its donors

## Problem

On 144 machines, an empty rack raised the p99 of the largest tenant's shards to 210 ms or more, and
journal 107 could not say why. A run of that size allows few experiments, so I reproduced one such shard.

## Method

Three 2-core virtual machines of the same kind hold one shard, and a 3-core machine sends the load, with
TLS. A throwaway change to `scale` gives the shard what the busiest one has in the full deployment:

- 3,125,000 rows. 975,000 belong to one tenant, with the 15,600 topics of a tenant 16 times as large.
- 2,925 queries/s, 89% of them for that tenant, with its shares of k: 5, or 9 with a filter.
- 83 writes/s, and a backfill of 417 rows/s.

It showed the same symptoms at once. The p99 of single seconds was about 22 ms with three replicas, 35 ms
with two, and 110 to 650 ms during a transfer, with refused queries.

## Causes

| Observation | Evidence |
|---|---|
| **A node has less than two cores.** | Under a transfer, `perf` had no samples on either core for 13 to 17 ms of every 100 ms. That is a CPU quota, which the hypervisor's own network work seems to share. |
| **The throttle did not throttle.** | Saturated donors sent 60 to 80 MB/s each, where the design allowed 10. The signal lasted 3 ms. Whenever it lapsed, as it must in such a pause, all waiting responses left at once. |
| **Replicas of one table differed 6 to 8 times in cost.** | One took 0.4 ms for each query, and two 2.5 to 3.2 ms. Their far margins at k = 10 were 0.71 and 1.30. The second had also been calibrated at 76% of the load, so its age raised the margins by 15% more. |

Journal 108 blamed the machines for calls that cost 206 to 1,233 µs. At least part of that was the
calibration. It probably also explains the sporadic queries of 40 to 70 ms, which I first took for scheduling.

## A rate instead of a pause

The read pool now counts the queries that waited more than 15 ms for a thread. Every 50 ms, a donor
multiplies its rate by 0.7 if that count rose. Otherwise, in this first version, it raises the rate by 1%,
then by 2%, and so on.

Donors alternated between the two builds, with the costly calibration above on one of them. Each cell is
one transfer, observed for 28 s.

| Throttle | Queries over 40 ms | Median p99 of a second, ms | Refused queries | Received, MB/s |
|---|---|---|---|---|
| Pause during a backlog | 20%, 32%, 3.5% | 92, 176, 57 | 71, 323, 0 | 156, 151, 174 |
| **Rate** | 3.0%, 2.7%, 4.0% | 46, 53, 51 | 0, 0, 0 | 56, 55, 34 |

The rate avoids the collapse, at a third of the transfer speed. In the third pair the old throttle was
as good and much faster; I did not find out why. Neither meets the target while two replicas are nearly
saturated by queries alone.

I did not reuse the existing backlog signal, as the sustained throttle of journal 107 did. A batch of ten
queries raises it on a node that is half idle, so that throttle stayed at its least rate.

## With cheaper queries

These runs have the searches of journals 114 to 120 and the scheduling of 121. Settings changed between
transfers of 21 s on one running cluster, in rotation.

| Growth step | Longest batch delay, ms | Queries over 40 ms | Median p99 of a second, ms | Received, MB/s |
|---|---|---|---|---|
| 1% | 10 | 1.5%, 2.9%, 1.3% | 33, 47, 38 | 90, 139, 131 |
| 1% | 4 | 0.9%, 1.1%, 1.7% | 35, 38, 36 | 144, 114, 139 |
| **0.2%** | **10** | 0.3%, 0.5%, 0.4% | 28, 24, 26 | 67, 94, 100 |
| 0.2% | 4 | 0.6%, 0.6%, 0.2% | 22, 29, 27 | 91, 109, 92 |

No query was refused. With two replicas and no transfer, the median p99 was 15 to 24 ms. I chose the
smaller step, which costs about 28% of the speed. A query of the largest tenant waits for about five
shards that have lost a replica, so each must stay near 0.2% of slow queries. A shorter batch delay made
no clear difference. The smaller step also makes a wrong decrease last longer, so I then limited each
decrease to 65%. Only a unit test isolates that.

The machines do differ too. During these runs a query took 550, 477 and 168 µs on the three nodes. A
little earlier, scans for a 0.5% filter, which depend on no calibration, took 596, 397 and 125 µs. The
two slow nodes were the donors.
