# 026: Recovery results

The runs of the measured build, `baseline` and Qdrant, in the order in which each machine ran them.
The method is in 025. All use 3 M x 128-d and seed 4 unless stated. "Idle" is 100 queries/s and no writes.
No completed raftvec run had an incorrect answer, a lost write or a recall under 0.96.

The measured build is `8965aea`. The few product commits after it were not timed here.

- **Machine A:** 16 cores of a 32-core AMD EPYC virtual machine, 4 for each node. Builds and tests
  used the other cores and the same disk.
- **Machines B to F:** 8-core AMD EPYC virtual machines with 32 GB of memory and 24 GB of free disk.
  Three nodes and the load generator share the cores, so latency is worse than in the standard setup.

## Alternating with Qdrant: machine A, one tenant

These are the only runs that alternate with Qdrant. Qdrant's third `restart` is absent: its cold half
did not serve within the 150 s timeout, and the figure of its warm half was lost with the run.
The series was stopped for lack of time before Qdrant's idle `restart` had finished.

| System | Recovery | Serve, s | Full speed, s | GB | Query p99, ms | Write p99, ms | Failed conditions |
|---|---|---|---|---|---|---|---|
| `8965aea` | warm | 0.52 | 20.3 |  | 6 | 9 |  |
| `8965aea` | cold | 2.74 | 5.8 |  | 11 | 36 |  |
| Qdrant | warm | 10.16 | 10.2 |  | 109 | 14259 | query_p99 |
| Qdrant | cold | 20.42 | 20.4 |  | 8279 | 29312 | query_p99 |
| `8965aea` | empty disk | 2.15 | 7.7 | 2.84 | 10 | 79 |  |
| Qdrant | empty disk | 24.86 | 24.9 |  | 1048 | 16326 | history, query_p99 |
| `8965aea` | warm | 0.49 | 2.1 |  | 7 | 9 |  |
| `8965aea` | cold | 2.99 | 9.5 |  | 11 | 36 |  |
| Qdrant | warm | 7.77 | 7.8 |  | 58 | 11294 | query_p99 |
| Qdrant | cold | 19.25 | 19.3 |  | 4135 | 27850 | query_p99 |
| `8965aea` | empty disk | 2.91 | 7.1 | 3.05 | 111 | 63 | query_p99 |
| Qdrant | empty disk | 42.89 | 42.9 |  | 4966 | 38445 | history, query_p99 |
| `8965aea` | warm | 0.76 | 2.5 |  | 6 | 7 |  |
| `8965aea` | cold | 3.11 | 5.6 |  | 8 | 44 |  |
| `8965aea` | empty disk | 2.42 | 29.2 | 3.24 | 10 | 51 |  |
| Qdrant | empty disk | 33.78 | 33.8 |  | 4295 | 29038 | history, query_p99 |
| `8965aea` | empty disk, idle | 4.39 | 6.4 | 3.25 | 26 | 0 |  |
| Qdrant | empty disk, idle | 22.44 | 22.4 |  | 303 | 0 | query_p99 |
| `8965aea` | warm, idle | 0.31 | 0.8 |  | 5 | 0 |  |
| `8965aea` | cold, idle | 1.08 | 26.2 |  | 7 | 0 |  |

## Qdrant alone: machine A

The first three rows have 188 tenants, `ef` 34 and the default segment count. The two loaded runs
after them have 4 and 2 segments. Under load, `backlog` did not serve within its 180 s timeout.

| System | Recovery | Serve, s | Full speed, s | GB | Query p99, ms | Write p99, ms | Failed conditions |
|---|---|---|---|---|---|---|---|
| Qdrant | warm | 13.12 | 13.1 |  | 44 | 8428 |  |
| Qdrant | cold | 24.45 | 27.4 |  | 37 | 11741 | recall |
| Qdrant | empty disk | 40.77 | 40.8 |  | 40 | 7914 | history |
| Qdrant | empty disk | 39.22 | 39.2 |  | 5172 | 36989 | history, query_p99 |
| Qdrant | empty disk | 45.12 | 45.1 |  | 7438 | 40658 | history, query_p99 |
| Qdrant | empty disk, idle | 24.52 | 24.9 |  | 546 | 0 | query_p99 |
| Qdrant | warm, idle | 1.68 | 1.7 |  | 11 | 0 |  |
| Qdrant | cold, idle | 2.11 | 2.1 |  | 6 | 0 |  |

## 188 tenants under load, after `baseline` on the same machine

The disks could not hold two clusters, so these runs did not alternate. Each round ages the
collection by about 1.8 M operations, so only the first is comparable with `baseline`. A third
machine was lost with its results.

| System | Recovery | Serve, s | Full speed, s | GB | Query p99, ms | Write p99, ms | Failed conditions |
|---|---|---|---|---|---|---|---|
| B: `baseline` | warm | 5.93 | 6.5 |  | 10 | 18 |  |
| B: `baseline` | cold | 8.02 | 18.0 |  | 10 | 84 |  |
| B: `baseline` | empty disk | 7.97 | 10.5 | 2.65 | 14 | 44 |  |
| B: `baseline` | backlog | 14.80 | 32.9 | 1.42 | 13 | 34 |  |
| B: `8965aea` | warm | 0.73 | 1.3 |  | 9 | 11 |  |
| B: `8965aea` | cold | 3.89 | 8.1 |  | 12 | 139 |  |
| B: `8965aea` | empty disk | 4.18 | 5.5 | 2.65 | 48 | 84 |  |
| B: `8965aea` | backlog | 4.43 | 7.2 | 1.45 | 45 | 62 |  |
| B: `8965aea` | warm | 1.64 | 5.5 |  | 11 | 16 |  |
| B: `8965aea` | cold | 5.06 | 9.4 |  | 14 | 138 |  |
| B: `8965aea` | empty disk | 4.53 | 6.9 | 3.21 | 60 | 66 | query_p99 |
| B: `8965aea` | backlog | 5.14 | 19.7 | 2.30 | 41 | 67 |  |
| B: `8965aea` | warm | 1.63 | 6.7 |  | 13 | 21 |  |
| B: `8965aea` | cold | 5.11 | 6.8 |  | 20 | 237 |  |
| B: `8965aea` | empty disk | 4.35 | 6.3 | 3.23 | 38 | 88 |  |
| B: `8965aea` | backlog | 6.24 | 10.3 | 2.27 | 56 | 78 | query_p99 |
| C: `baseline` | warm | 6.49 | 7.7 |  | 16 | 24 |  |
| C: `baseline` | cold | 10.27 | 20.2 |  | 17 | 70 |  |
| C: `baseline` | empty disk | 15.51 | 30.0 | 2.62 | 36 | 66 |  |
| C: `baseline` | backlog | 25.54 | 70.0 | 1.52 | 48 | 88 |  |
| C: `8965aea` | warm | 0.86 | 1.9 |  | 16 | 23 |  |
| C: `8965aea` | cold | 3.93 | 9.9 |  | 17 | 133 |  |
| C: `8965aea` | empty disk | 4.74 | 6.6 | 2.67 | 64 | 126 | query_p99 |
| C: `8965aea` | backlog | 5.42 | 6.8 | 1.61 | 51 | 84 | query_p99 |
| C: `8965aea` | warm | 1.97 | 5.4 |  | 15 | 23 |  |
| C: `8965aea` | cold | 4.68 | 15.3 |  | 17 | 179 |  |
| C: `8965aea` | empty disk | 4.72 | 7.3 | 3.22 | 42 | 83 |  |
| C: `8965aea` | backlog | 6.67 | 9.7 | 2.29 | 60 | 77 | query_p99 |
| C: `8965aea` | warm | 1.94 | 5.8 |  | 13 | 22 |  |
| C: `8965aea` | cold | 4.81 | 11.5 |  | 27 | 191 |  |
| C: `8965aea` | empty disk | 5.09 | 7.7 | 3.24 | 35 | 115 |  |
| C: `8965aea` | backlog | 7.59 | 12.5 | 2.26 | 62 | 86 | query_p99 |

## Idle, after Qdrant on the same machine

D has one tenant and E has 188. Qdrant has its default segment count, except in `backlog`.

| System | Recovery | Serve, s | Full speed, s | GB | Query p99, ms | Write p99, ms | Failed conditions |
|---|---|---|---|---|---|---|---|
| D: Qdrant | warm, idle | 7.44 | 7.4 |  | 5 | 0 |  |
| D: Qdrant | cold, idle | 3.79 | 3.8 |  | 4 | 0 |  |
| D: Qdrant | empty disk, idle | 31.62 | 31.6 |  | 166 | 0 | query_p99 |
| D: Qdrant | warm, idle | 1.26 | 1.3 |  | 5 | 0 |  |
| D: Qdrant | cold, idle | 2.19 | 2.2 |  | 4 | 0 |  |
| D: Qdrant | empty disk, idle | 29.44 | 29.4 |  | 6 | 0 |  |
| D: Qdrant | warm, idle | 1.25 | 1.3 |  | 4 | 0 |  |
| D: Qdrant | cold, idle | 3.70 | 3.7 |  | 4 | 0 |  |
| D: Qdrant | empty disk, idle | 27.00 | 27.0 |  | 300 | 0 | query_p99 |
| D: Qdrant | backlog, idle | 92.25 | 92.3 |  | 262 | 0 | query_p99, recall |
| D: `8965aea` | warm, idle | 0.39 | 20.1 |  | 7 | 0 |  |
| D: `8965aea` | cold, idle | 2.19 | 19.4 |  | 11 | 0 |  |
| D: `8965aea` | empty disk, idle | 1.98 | 5.9 | 2.63 | 21 | 0 |  |
| D: `8965aea` | backlog, idle | 2.96 | 3.5 | 1.15 | 24 | 0 |  |
| D: `8965aea` | warm, idle | 0.55 | over 30 |  | 7 | 0 | full_speed |
| D: `8965aea` | cold, idle | 3.26 | over 30 |  | 8 | 0 | full_speed |
| D: `8965aea` | empty disk, idle | 2.93 | over 30 | 3.30 | 13 | 0 | full_speed |
| D: `8965aea` | backlog, idle | 4.03 | 4.1 | 1.91 | 44 | 0 |  |
| D: `8965aea` | warm, idle | 0.45 | over 30 |  | 7 | 0 | full_speed |
| D: `8965aea` | cold, idle | 2.61 | over 30 |  | 8 | 0 | full_speed |
| D: `8965aea` | empty disk, idle | 2.26 | over 30 | 3.38 | 15 | 0 | full_speed |
| D: `8965aea` | backlog, idle | 4.22 | 4.3 | 2.23 | 38 | 0 |  |
| E: Qdrant | warm, idle | 1.63 | 1.6 |  | 3 | 0 |  |
| E: Qdrant | cold, idle | 1.74 | 1.7 |  | 3 | 0 |  |
| E: Qdrant | empty disk, idle | 34.32 | 34.3 |  | 25 | 0 |  |
| E: Qdrant | warm, idle | 1.67 | 1.9 |  | 4 | 0 |  |
| E: Qdrant | cold, idle | 2.23 | 2.2 |  | 3 | 0 |  |
| E: Qdrant | empty disk, idle | 33.75 | 33.7 |  | 309 | 0 | query_p99 |
| E: Qdrant | warm, idle | 1.65 | 1.7 |  | 3 | 0 |  |
| E: Qdrant | cold, idle | 2.50 | 2.7 |  | 3 | 0 |  |
| E: Qdrant | empty disk, idle | 40.18 | 40.2 |  | 57 | 0 | query_p99 |
| E: `8965aea` | warm, idle | 0.43 | 0.4 |  | 7 | 0 |  |
| E: `8965aea` | cold, idle | 3.26 | 4.8 |  | 12 | 0 |  |
| E: `8965aea` | empty disk, idle | 2.23 | 8.4 | 2.45 | 14 | 0 |  |
| E: `8965aea` | warm, idle | 0.58 | 0.8 |  | 7 | 0 |  |
| E: `8965aea` | cold, idle | 2.26 | 2.8 |  | 8 | 0 |  |
| E: `8965aea` | empty disk, idle | 2.17 | 15.4 | 2.45 | 13 | 0 |  |
| E: `8965aea` | warm, idle | 0.35 | 0.6 |  | 4 | 0 |  |
| E: `8965aea` | cold, idle | 2.09 | 5.6 |  | 7 | 0 |  |
| E: `8965aea` | empty disk, idle | 2.10 | 17.0 | 2.45 | 12 | 0 |  |

## raftvec alone, one tenant

The E rows are 800,000 x 768-d, which nearly fills that disk.

| System | Recovery | Serve, s | Full speed, s | GB | Query p99, ms | Write p99, ms | Failed conditions |
|---|---|---|---|---|---|---|---|
| F: `8965aea` | backlog | 4.51 | 6.5 | 1.65 | 69 | 70 | query_p99 |
| F: `8965aea` | backlog | 8.67 | 11.2 | 2.64 | 72 | 123 | query_p99 |
| F: `8965aea` | backlog | 17.03 | 19.0 | 2.15 | 48 | 74 |  |
| E: `8965aea` | warm | 1.30 | 9.2 |  | 27 | 42 |  |
| E: `8965aea` | cold | 6.20 | 20.3 |  | 39 | 588 |  |
| E: `8965aea` | empty disk | 7.02 | 12.1 | 4.16 | 61 | 83 | query_p99 |

## Saving under load

| Machine, tenants | System | Query p99 ratio | Write p99 ratio | Write p99 without saves, ms | Write amplification | Mean save, s |
|---|---|---|---|---|---|---|
| A, 1 | Qdrant | 4.22 | 1.00 | 60002 | 24.0 | 13.6 |
| F, 1 | `8965aea` | 0.93 | 1.10 | 15 | 7.6 | 1.0 |
| F, 1 | `8965aea` | 1.04 | 1.01 | 18 | 8.6 | 1.0 |
| F, 1 | `8965aea` | 1.43 | 1.36 | 14 | 7.6 | 1.0 |
| B, 188 | `baseline` | 1.83 | 1.80 | 24 | 10.4 | 3.7 |
| B, 188 | `8965aea` | 1.19 | 1.24 | 8 | 9.0 | 0.7 |
| B, 188 | `8965aea` | 1.21 | 1.24 | 8 | 8.7 | 0.7 |
| B, 188 | `8965aea` | 1.22 | 1.25 | 8 | 8.7 | 0.7 |
| C, 188 | `baseline` | 0.68 | 0.73 | 74 | 15.0 | 5.5 |
| C, 188 | `8965aea` | 1.25 | 1.38 | 10 | 9.2 | 0.8 |
| C, 188 | `8965aea` | 1.09 | 1.26 | 11 | 8.8 | 0.7 |
| C, 188 | `8965aea` | 1.23 | 1.28 | 14 | 8.4 | 0.8 |
| E, 1, 768-d | `8965aea` | 1.05 | 1.10 | 16 | 6.5 | 7.7 |

Qdrant's writes had reached the client's 60 s timeout before any save, so its ratios mean nothing.
Ratios below 1 show the noise of a p99 over 20 s.

## The 40 M backlog did not finish

| Build | Tenants | Outcome |
|---|---|---|
| `9c45255` | 1 | All writes stalled for over 120 s after 7.3 M operations. |
| `30e90a5` | 1 | The disk filled after more than 10 M: 9.7 GB of snapshot files on each replica, for 2.7 GB of live data. |
| `30e90a5` | 188 | The disk filled too, but writes continued. The run was stopped by mistake at 36 M or more, because it was believed to be stuck. |

Reading the code gave a likely cause for each. An index table migration kept the old table's
200,000 unlinked rows in the count that throttles writes, until the whole table was rebuilt
(`2ffbc82`, `7b327cd`). The scrub pinned replaced snapshots for its whole pass (`ea8045b`); the
first guess had been that the migration held those files.

With `2ffbc82`, one run of 10 M operations finished, with about 5 GB on each disk. The replica served after
10.1 s and 4.3 GB. The run is invalid: query p99 was 67 ms, and full speed took over 60 s. Memory
was 3.4 times the raw vectors.

With `86e8e63`, one run of 12 M operations finished too, and served after 10.6 s and 6.3 GB, more than
twice the live data. It is invalid, with a query p99 of 104 ms. The returning node's memory was 4.4
times the raw vectors and peaked at 6.9 times. Shrinking now waits for the link backlog, so we
suspect that the index keeps growing for as long as full-speed writes outrun its sweeps. Sweeps need
backpressure or more threads before the 40 M run.

## Other findings

- At `9c45255`, a warm restart 10 s after the bulk load took 5.8 s, of which 4.7 s were replay: the
  pause after a long save had delayed the next one. With `5bb5948` and other changes, that case takes 0.7 to 0.9 s.
- At `9c45255`, `empty-disk` had a query p99 of 127 and 216 ms at 128-d, and 985 ms at 768-d.
- **Open: query p99 during a transfer over loopback** is near the 50 ms limit or above it. `baseline` transferred more
  slowly and stayed below it. The cause was not isolated.
- **Open: restart slows with age.** With 188 tenants it goes from 0.8 s to 1.6–2.0 s after the first
  round, and no further after the second.
- **Open: `backlog` with one tenant** took 4.5, 8.7 and 17.0 s in successive rounds. It was not profiled.
- **Open: time to full speed** misses its limit (3 times the time to serve, or 5 s) in many runs. An
  idle replica used one extra core for 20 s or more after it returned.

## Alternating with `baseline` on an idle machine

`5bb5948` against the tag, seed 11, on a separate 32-core machine; the table is in
`docs/benchmarks.md`. The gain is 1.4 to 2.0 times, far less than the other machines showed:
`baseline` restarts there in 1.1 s instead of 5 to 6 s. The likely reason is that this machine keeps
its memory from the host, so the first touch of a page is cheap. Qdrant was not run there and may be
faster there too. All runs were valid, with a query p99 of at most 42 ms, which suggests that the
invalid runs above came from shared cores or disks. Full speed after a warm restart took 14 to 16 s
(`baseline`: 16 to 39 s), and 2 to 4 s after `empty-disk` and `backlog`.

## Not run

- `backlog` and `snapshot` alternating with Qdrant, and any alternating run with 188 tenants.
- Runs that alternate with `baseline` for `snapshot`, and with 188 tenants.
- The whole 40 M backlog.
- 3.1 M x 768-d, and two generations of 40 GB.
