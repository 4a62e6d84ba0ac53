# 1430: The `peak` and `overload` benchmarks, and 0.3.0's figures

`scale` judged only its first rate, so it printed `valid` for runs that failed 4% of their queries. It also had uniform arrivals, one
client without TLS, fresh data and declared tenants, and reported no goodput or attempts.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Two commands or one | One implementation with two sets of defaults. The load, aging and check take 220 s, so `peak --overloads` shares them. | A second load for each figure |
| When to judge | Each rate and outage is a trial with its own load, judged after that load stops | Judging under load: a scan of the record holds the lock that every answer needs |
| The search | Steps of 1.5, then bisection, first without outages (8 s a rate). With outages, the empty return goes first and ends an invalid rate. | Every outage at every rate, 45 s each |
| Attempts | A `NodeConnector` wrapper counts calls, and the distinct shards of each query | Deriving shard requests from layouts: a query that the client refuses would lower the ratio |
| Fan-out | The server's own default target, scaled by the rows. It gave 2.5 shard requests per query with 300,000 rows of 3,000 tenants. | |
| Recall | One sample of 600 for each trial, in the one final check | One sample for the run, which would hide a server that lowers recall under load |
| Backfill | Eight tenants at a time share one pacer, and its rate is a condition. It reaches 99% or more of the offered rate. | One tenant at a time, whose activation is not paced |

A query with local routing failed inside the client if that had not yet learned of the tenant's move. It is now sent with ordinary routing. A refusal by the
returned replica still counts. The search assumes that validity is monotonic, so one disturbed trial sends it down, as in run 2.

## 0.3.0 (5ae5eb9)

**The baseline tool is 3cfc68e2, with `RUST_LIB_BACKTRACE=0`.** Its client has 0.3.0's hedges and retries. All runs are on a 32-core virtual machine (AMD EPYC), with ext4.

```sh
RAFTVEC_BINARY=0.3.0/raftvec raftvec-bench peak --declare-tenants --settle-s 20 --overloads queries,tenant,writes
```

Undeclared, the load aborted after 130 s: one shard stayed at the limit, with 197,060 unindexed vectors (one attempt).

| | Run 1 (tool 1118e73d) | Run 2 (3cfc68e2) |
|---|---|---|
| Wait for the host's CPUs, s | 4 | 753 |
| Steady: valid | 10,000, 15,000 | 6,660, 8,160 |
| Steady: invalid (failed queries) | 16,500 (1,394), 18,300 (9,248), 22,500 (15,031) | 9,030 (p99 95 ms), 10,000 (1,379) |
| Outages: valid | 3,250, 3,980, 4,400 | 525, 643 |
| Empty return: invalid | 4,880 (79 ms), 7,330 (71 ms, served after 21 s), 11,000 (2,574) | 1,180 (65 ms), 1,780 (51 ms), 4,010 (183), 6,020 (1,091) |
| Return with disks: invalid | | 787 (170 ms), 2,670 (50 ms) |
| Cores at 10,000/s: all, tokio, index, log | 18.0, 12.8, 4.4, 0.5 | 19.2, 12.9, 5.4, 0.5 |
| Acknowledged, indexed, aged, s | 40, 101, 150 | 50, 123, 187 |
| 3 times: goodput, time until valid, attempts, send lag | 0, over 12 s, 1.46, 3.7 s | 0, 6 s, 1.87, 2.6 s |
| One tenant: p99 of busy tenants and of the rest, attempts, send lag | 10 s, 570 ms, 1.57, 300 ms | 490 ms, 150 ms, 1.48, 83 ms |
| Write burst: failed queries, failed writes, attempts, send lag | 7,486, 585, 2.12, 41 ms | 3,460, 593, 2.55, 7 ms |
| Checked answers, violations | 2,846,108, 0 | 1,416,695, 0 |

CPU per query at 10,000/s is 1,793 µs, against about 1,320 in `scale`. TLS, eight clients and aging were added together, and are not separated.
768 dimensions were not measured.

## a0923e06, and its client on 0.3.0's server

One run each, one after the other on one machine, with `--first-rate 15000 --max-rate-count 3` and the tool of a0923e06. **The second column is no baseline:**
that client has the attempt budget, and declares fewer shards for a tenant.

| | a0923e06, undeclared | 5ae5eb9, declared |
|---|---|---|
| Wait for the host's CPUs, s | 78 | 6 |
| Shards; shard requests per query | 56; 1.57 | 48; 2.04 |
| Acknowledged, indexed, aged, s | 61, 144, 200 | 31, 89, 144 |
| Steady: valid; invalid (failed queries) | 15,000, 22,500; 33,700 (10,479) | 15,000, 22,500; 33,700 (9,823) |
| CPU per query at 15,000 and 22,500, µs | 1,038, 908 | 1,111, 900 |
| Outages: valid | 14,900 | None of those tried |
| Empty return: invalid | 18,200 (4,912; served after 23 s), 22,400 (12,150) | 9,930 (58 ms), 14,900 (73 ms), 22,400 (22,416) |
| 3 times: goodput, time until valid, attempts, send lag | 49,425, 1 s, 1.07, 28 ms | 14,558, 1 s, 1.20, 250 ms |
| One tenant: p99 of busy tenants and of the rest, their failures, attempts, send lag | 91 ms, 68 ms, 0, 1.03, 39 ms | 520 ms, 30 ms, 42, 1.05, 6 ms |
| Write burst: failed queries, failed writes, attempts, index cores | 3,978, 0, 1.03, 7.1 | 7,040, 3, 1.11, 8.4 |
| Checked answers, violations | 4,243,726, 0 | 3,243,369, 0 |

The old server reaches the same coarse capacity with the new client, so these runs attribute no steady gain to the server. That the fan-out
of 1.57 is at least the planner's at full size was not checked.

## The load generator

It was meant to offer 100,000 queries/s on eight cores, and **does not**. With 300,000 rows and 2.2 shard requests per query:

| Offered queries/s | 30,000 | 60,000 | 80,000 | 100,000 |
|---|---|---|---|---|
| 1118e73d: cores, send lag | 5.8, 4 ms | 7.3, 38 ms | | 7.7, 3.4 s |
| 3cfc68e2: shared wake-ups, smaller futures | 5.3, 3 ms | 6.2, 42 ms | 7.8, 580 ms | 7.9, 1.4 s |

The servers are near saturation from 60,000 on, so the last two columns include retries. The profile is flat. The harness and the generation of vectors
have under a tenth of it, and the rest is the client library, its allocations and the kernel.

Under one tenant's overload, the lag reached 1.9 s with only 5.6 cores busy. The first guess was one saturated client, but all eight threads were equally
busy, with futex wake-ups and `_Unwind_Find_FDE` at the top. `RUST_BACKTRACE` was set, so `anyhow` captured a backtrace for each failed query, under the standard
library's global lock. The tool now turns that off, and the lag was then 6 and 39 ms at 85,000 offered queries/s. 0.3.0's two runs and the table above
were measured with that fault, so their figures with many failures overstate the latency by an unknown amount.
