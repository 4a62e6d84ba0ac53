# 2001: The order of work on a busy node

## Problem

With a rack down, nodes run at 85 to 95%, and each shard's p99 must stay under 50 ms. The largest tenant takes up to half of the CPU time, and its queries count for five shards.

The fair queue kept the order of arrival for 10 ms, and then ran the tenant that had used the least time. A tenant with one job is always that tenant. All the small ones
therefore had strict priority, and a backlog fell on the few busy ones: with a third of the load, they wait 3 ms for each 1 ms of it. On real nodes, the longest wait was 110 ms while the mean was
13 ([journal 2000](2000-write-bursts.md)). Refusals begin at 125 ms.

## Method

One core's speed varied by a factor of two on the loaded machine, so variants were compared in simulated time. `scheduler/cluster_tests` runs four real clients against the real queues of six two-core nodes,
with the Zipf tenants, fan-out, costs and batches of `peak`. Writes are a fixed 10% of a node, or 50% of one that is five times slower. It has no sockets, no Raft and no lane for slow reads.
The figures are the highest p99 of any of the ten busiest tenants, or of the others together, in ms. Each is one run of 3 s unless stated; equal runs differ by about 10%, and by more at 96%.

## The order

Each job now carries the virtual time of its arrival, and that time advances with the work done. A tenant's clock runs ahead only while it exceeds its share, and until then its jobs keep their order. This is a virtual
clock that leaps forward when only excess waits. The busiest tenant's share is a constant, and the others' follow their usual use, as before.

| | 96% load | 92%, one node 5 times slower | 90%, pauses of 100 ms | 90%, 3 times slower, pauses of 40 ms |
|---|---|---|---|---|
| Before | 159 | 65 | 52 | 75 |
| Share of 50% | 117 | 68 | 54 | 72 |
| Share of 70% | 48 | 44 | 52 | 50 |
| **75%**; the slow node at 95% load | 52 | 52 | 49 | 50 |
| 90%; the same | 48 | 57 | 44 | 46 |

I expected 50% to suffice, but the largest tenant has 48% of the model's load. At 90%, a closed-loop caller with many calls would keep the order for longer at the others' cost.

I first kept the old order while a flow is overloaded. The new one is better there too, with a lower share:

| While a flow is overloaded | Others' p99 beside a flood | Timely work at 2.6 times the capacity | At 1.2 times |
|---|---|---|---|
| Old order | 25 to 28 | 73 to 75% | 55 to 65% |
| New order, 75% | 22 | 79% | 58% |
| **New order, 30%** | 23 | 84% | 79% |

The last row also had the free failover below. Three later runs at 1.3 times gave 61 to 64% without it and 72% with it, against 71% before, so **no gain in timely work is established.**

## Reads that wait for the log

A fifth of the reads are linearizable. They queued once to request the read index and again to search, so they made the p99. The second job now goes first while its tenant is within its share.
In five runs each, the p99 fell from 39–45 to 35–39 with the slow node at 88%, and from 39–42 to 35–36 with pauses at 85%. It did not change beside a flood.

## The client

All rows have the share of 75%, and the columns of the first table.

| Change | 96% | 95%, slow node | Pauses | Both | |
|---|---|---|---|---|---|
| None | 52 | 52 | 49 | 50 | |
| Join a batch only within 1 ms of the best replica, instead of 3 | 59 | 44 | 49 | 44 | Kept |
| Within 0.1 ms | 56 | 41 | 47 | 42 | Dropped: a large cluster would have no batches |
| Hedge after at most 22 ms, or twice the mean | 58 | 52 | 44 | 46 | Kept; 1 to 3% more attempts |
| A hedge's loser is not avoided | 60 | 51 | 50 | 46 | Dropped |
| Batches wait at most 4 ms | 112 | 43 | 45 | 46 | Dropped |
| No measured latency, only the reported delay | 48 | 52 | 51 | 46 | Dropped: it would not see a slow link |
| Reports halve in 20 or 120 ms, instead of 50 | 50, 51 | 44, 49 | 48, 49 | 47, 55 | Dropped |

The two kept changes together lowered the p99 from 52 to 35 when a node became five times slower at 90%, and from 63 to 52 with pauses of 250 ms at 85%. Before all changes, those were 62 and 71.

Choosing by latency alone, without the requests in flight, gave 164 ms at 85% instead of 17. A failover that is free after a refusal prevented no failure, because the budget was never empty, and raised the attempts
under overload from 1.06 to 1.09.

## A flood moved the other tenants away

At 80% load, a flood of as many queries as the capacity gave the others a p99 of 65 to 84 ms, more than one three times as large (40 to 44). It did not delay them on its own nodes. Those nodes
reported the flood's waits as their delay, so all routers left them and overloaded the remaining ones. One run each:

| The reported delay leaves out | p99 |
|---|---|
| The jobs of flows with a limit | 70 to 113, in three runs. The damage is done before the limit starts. |
| The flood's jobs, known by the model | 30 |
| **The jobs of a tenant whose clock is 25 ms ahead, unless it is among the busiest** | 31 to 43, in five runs |

The exception keeps the report true on a node that has one tenant. Serving recent jobs before late excess (72), the share of 75% during the flood (80), and a usual use that counts only
jobs within the share (100) gained nothing by themselves. Together with the last row they gave 22 in one run, but the third could leave a tenant with a low weight forever.

## What stands in the way

- At 96% the p99 is about 50 ms whatever the policy. The batch and the reply take 11 ms of it, and shorter batches cost more CPU than they save.
- The lane for reads of over 1 ms keeps the old order. On a slow node, the large tenants' queries run there, and the kernel divides the cores between the two lanes. The simulation does not have that.
- Under a general overload, some tenants with too few jobs for a limit wait 150 to 250 ms.
