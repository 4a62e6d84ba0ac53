# 1961: The first second of a download

**Problem.** A download's first second delayed the queries of all donors by 60 to 160 ms, although transfer threads had only 4% of their profile (journal 1760).
**The cause is found, and one fix failed. The delay is not removed.**

## Method

`peak --nodes 4 --racks 4 --cores-per-node 1 --shards 16 --rows 500000 --tenants 1000 --declare-tenants --write-rate 500 --backfill-rate 200`, at 3,800 to 6,000 queries/s on a 32-core virtual machine beside
compilers. `perf record -k CLOCK_REALTIME` sampled the three donors' cores, and the samples were aligned with the returning node's start. A throwaway build logged the p99 of the wait
for a thread every 250 ms, and switched variants between the outages of one cluster.

## The 4% was a mean over a burst

The share of a donor's core in transfer threads, in %, for each 250 ms from the node's start, in five returns:

| 0 | 0.25 | 0.5 | 0.75 | 1.0 | 1.25 | 1.5 | 1.75 |
|---|---|---|---|---|---|---|---|
| 2 | 4 | **19** | **16** | 5 | 4 | 6 | 11 |
| 2 | 8 | **14** | 11 | 9 | 6 | 3 | 9 |
| 2 | 6 | **15** | **16** | 5 | 6 | 8 | 4 |
| 2 | 3 | 11 | **17** | 10 | 5 | 5 | 7 |
| 2 | **20** | **19** | 5 | 6 | 3 | 8 | 8 |

The windows of all donors open together. Nothing limits a donor until a query has waited 15 ms, and transfer threads are entitled to 25% against a backlog. A donor with 15% to spare
is then over 100% for half a second. Afterwards it stays near its least rate, which costs about 5%.

| Share of the donors' cores, %, over nine returns | The second before | The first second |
|---|---|---|
| Transfer threads: copies, new pages and encryption | 0 | 9.4 |
| Socket threads | 68.6 | 71.1 |
| Log readers | 0.3 | 0.7 |
| Index threads | 2.4 | 2.2 |
| Idle, or running compilers at idle priority | 27 | 15 |

The other suspects are absent. The donors' query counts stay level, so no refused reads return to them in bulk. The logs have no election, and no symbol of the socket threads
gains over 0.4 points. The benchmark starts nodes without `fork`.

## An earlier signal did not help

I limited a donor whenever the mean wait of its last 10 ms of queries exceeded a threshold. Pairs alternated at 5,000 queries/s:

| | Peak of the transfer threads, % | p99 of the wait, before → in the first 1.5 s, ms | Time to serve, s |
|---|---|---|---|
| After a wait of 15 ms, as before | 14 to 20 | 6→8, 4→6, 7→10, 12→12, 8→10 | 2.9 to 4.6 |
| Above a mean of 2 ms | 13 to 18 | 6→27, 10→15, 19→17, 7→18, 6→7 | 3.3 to 4.0 |

A threshold of 4 ms, the signal of the background budget, and a charge of 128 KiB for each request were no better in shorter series. The other load varied the waits more than
any variant did, but the burst is a CPU share, and it stayed. Queries arrive in batches, so the mean wait falls below any threshold between them, and up to 16 blocks then pass. All variants were dropped.

## What stands in the way

A wait reveals an overload only once the queue exists. The limit should follow the donor's idle time instead: the bytes that fit below about 90% of its cores, and never less than today's
least rate. That needs an idle machine to judge, because it trades the time to serve against the tail.

## Roofline

| | Limit | Measured |
|---|---|---|
| This cluster at 3,800 queries/s | About 420 MB at the receiver's 1.5 to 3 ms/MiB on one core: 0.6 to 1.2 s | 1.8 and 2.1 s |
| The same, always at the least rate of three donors | 3.5 s | 3.1 and 3.6 s |
| The deployment | 47 s on the rack's link, which needs 39 MB/s from each donor. Their least rate is 80. | Not measured |

On the deployment the link is the limit even while queries are late, so the burst gains nothing there.
