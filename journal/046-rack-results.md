# 046: The `rack` scenario at two link speeds

Entry 036 met the target at 250 Mbit/s only, and suspected the CPU. These are runs of the committed
scenario. All 24 servers and the load generator share one 8-core AMD EPYC virtual machine with 32 GB,
and the data is on tmpfs. Builds have no LTO. Each of the 16 shards gets 100 queries/s and 84 writes/s,
and a p99 is that of the worst shard. No run had an incorrect answer or a recall below 0.95.

## The suspicion was right

At 1 Gbit/s, with 2.4 M rows and 188 tenants in each shard. The pacing is the same in all three.

| Build | Machine | Empty disks: p99, utilization | Donor crash: p99, utilization |
|---|---|---|---|
| gRPC transport | A | 527 ms, 0.79 | 91 ms, 0.77 |
| Frames and the bulk runtime (045) | A | 36 ms, 0.81 | 42 ms, 0.77 |
| The same | B | 34 ms, 0.88 | 24 ms, 0.87 |

The second build also had the first replay and index changes of the same day. A profiler ran during
its empty-disk outages. On machine A the donors' cores were still 90% busy, and the last 3 s went to
16 restores on three cores. Preloading (045) and cheaper queries came next, and were not timed apart
in this scenario.

## Without pacing

`0144193` with `MIN_WINDOW_BYTES` and `INITIAL_WINDOW_BYTES` set to `MAX_WINDOW_BYTES`, with 2.4 M
rows and 188 tenants. One run at each speed.

| Mbit/s | Empty disks: median, ms | p99, ms | Utilization | Intact disks: p99, ms |
|---|---|---|---|---|
| 250 | 176 | 321 | 0.81 | 10 |
| 500 | 168 | 281 | 0.88 | 14 |
| 1,000 | 144 | 226 | 0.90 | 6 |

Unlike in 036, intact disks did not need pacing here. Why was not investigated.

## Default settings

In each cell, the first figure is from one cluster (`3d554c3` for 188 tenants, `0144193` for one), and
the other two are successive outages of a second cluster (`46539c4`).

| Rows, tenants per shard | Mbit/s | Outage | Query p99, ms | Utilization | Time to serve, s |
|---|---|---|---|---|---|
| 3.2 M, 188 | 250 | Intact | 35, 13, 29 | no transfer | 1.5, 1.1, 1.5 |
| | | Empty | 20, 18, 19 | 0.89, 0.89, 0.90 | 92, 91, 102 |
| | | Donor crash | 18, 21, 18 | 0.91, 0.90, 0.91 | 96, 96, 105 |
| | 1,000 | Intact | 13, 8, 14 | no transfer | 1.4, 0.9, 1.9 |
| | | Empty | 19, 24, 18 | 0.88, 0.86, 0.86 | 23, 23, 26 |
| | | Donor crash | 19, 18, 21 | 0.88, 0.88, 0.86 | 23, 23, 26 |
| 2.4 M, 1 | 250 | Intact | 13, 19, **176** | no transfer | 1.4, 0.9, 0.9 |
| | | Empty | 21, 23, 18 | 0.89, 0.89, 0.91 | 77, 77, 85 |
| | | Donor crash | 18, 20, 21 | 0.91, 0.90, 0.90 | 80, 81, 88 |
| | 1,000 | Intact | 16, 17, 13 | no transfer | 1.7, 1.2, 1.3 |
| | | Empty | 18, 23, 19 | 0.87, 0.84, 0.87 | 19, 20, 21 |
| | | Donor crash | 20, 25, 18 | 0.85, 0.84, 0.89 | 19, 20, 21 |

**One of the 36 outages breaks the limit,** which makes its cluster's report invalid. The link was
not the cause. Only returning replicas were slow, for about 1 s after they began to serve, while the
three cores that all 16 share had no idle time.

Packet headers limit utilization to about 0.95. With 3.2 M rows the machine had 23 GB in use.
One query of the 188-tenant runs failed. It went to a returning replica with local routing, within
1.5 s of its start. The report does not keep the error.
