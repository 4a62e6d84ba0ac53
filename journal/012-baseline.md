# 012: Baseline

The tag `baseline` is commit `d91e48317d2443b0e61a94b592b692e68ee066e4`.

The figures below are from two earlier commits, and not from the tag, which has further fixes:

- Run A: `72a4be2`.
- Run B: the server of `a6c8326`, with the benchmark of `179c593`.

They give the size of each cost. To claim a gain, time the tag itself, alternating with the
candidate.

All runs used 3,000,000 x 128-d, seed 1 and default settings, on 16 cores of a 32-core AMD EPYC
virtual machine. The other 16 cores were saturated by builds and tests, which shared the disk.

## Figures

All 13 runs were valid: no incorrect answer, no failed write or query, and no latency condition
missed. Each cell has A / B. Recall is that of the lowest group.

| Recovery | Time to serve, s | Full speed, s | Transferred, GB | Query p99, ms | Write p99, ms | Recall |
|---|---|---|---|---|---|---|
| `restart`, warm | 6.0 / 4.9 | 17.5 / 25.4 | 0 / 0 | 6.6 / 6.5 | 7 / 8 | 0.975 / 0.975 |
| `restart`, cold | 7.8 / 8.7 | 14.9 / 43.8 | 0 / 0 | 7.8 / 9.5 | 13 / 126 | 0.975 / 0.980 |
| `empty-disk` | 6.1 / 4.5 | 18.2 / 14.4 | 2.55 / 2.55 | 7.0 / 8.8 | 18 / 37 | 0.976 / 0.977 |
| `backlog`, 1 M | 16.1 / 11.7 | 26.2 / 13.7 | 1.55 / 1.54 | 11.5 / 9.7 | 29 / 37 | 0.980 / 0.978 |
| `restart --tenants 188`, warm (B) | 7.0 | 10.7 | 0 | 14.7 | 24 | 0.989 |
| `restart --tenants 188`, cold (B) | 8.7 | 18.7 | 0 | 12.5 | 27 | 0.989 |

**A rebuild from raw vectors** took 127 s and 502 CPU-seconds: `ingest --single-node` (B) sent the
rows to one empty node with 4 cores and waited until it had indexed them. That is 21 to 26 times a
warm restart.

| Scenario | Result | Recall |
|---|---|---|
| `search` | 1,626 / 1,847 queries per CPU-second (615 / 541 µs); 11 of 12 cores busy | 0.979 / 0.980 |
| `search --tenants 188` (B) | 3,006 queries per CPU-second (333 µs); 7 of 12 cores busy | 0.988 |
| `ingest` | 133 / 124 s until indexed; 13,483 / 12,757 single upserts/s | 0.979 / 0.972 |

Run A of `search` has the warm-up error described in 011.

## What the runs show

- **Loading the snapshot is nearly all of a restart.** In B, the warm restart took 4.37 s to load,
  0.23 s to replay the local log and 0.24 s to catch up. With a cold cache, loading took 7.2 s.
- **An empty disk is no slower than an intact one,** which we did not expect. Fetching and restoring
  2.55 GB over loopback took 3.7 s in B.
- **`backlog` restores twice.** The node loads its own snapshot (5.5 s), learns only then that it
  needs a newer one, and fetches and restores that (5.7 s). In A its peak memory was 7.2 GB. In B,
  which releases the old state first, it was 4.6 GB.
- **Time to full speed is long and varies threefold.** A replica began to serve with 39,000 to
  218,000 unlinked vectors. In both warm restarts its median use was then 2.0 cores, against 1.1 on
  the other follower. Calibration is the likely cause, and was not profiled. Healthy followers also
  ranged from 1.1 to 2.0 cores between runs, which moves the reference.
- **Memory** is 2.0 to 2.2 times the raw vectors, and 2.5 to 2.6 times after the backlog. The
  target is 1.7.
- **`search --tenants 188` did not saturate the servers.** It answered 21,000 queries/s, about as
  many as with one tenant. Whether the load generator, the request path or other work on the
  machine set that limit is not known.

## The tag itself

One run of each scenario at 3,000,000 x 128-d, each on an otherwise idle 8-core virtual machine whose
disk writes about 200 MB/s. The three nodes and the load generator shared those cores, unpinned, so
the times are longer than above. Every run was valid, and no latency condition failed.

| Scenario | Result | Full speed, s | Query p99, ms | Lowest recall |
|---|---|---|---|---|
| `restart`, warm | 6.6 s | 15.8 | 21 | 0.974 |
| `restart`, cold | 8.2 s | 45.4 | 16 | 0.974 |
| `empty-disk` | 12.3 s for 2.55 GB | 22.4 | 32 | 0.977 |
| `backlog`, 1 M | 18.3 s | 28.9 | 25 | 0.976 |
| `search` | 1,512 queries per CPU-second | | | 0.976 |
| `ingest` | 226 s until indexed; 7,815 single upserts/s | | | 0.980 |
| Rebuild from raw vectors, one node on 4 cores | 126 s, 497 CPU-seconds | | | 0.974 |

`raftvec demo` there served 0.40 s after the kill and 1.11 s after the wipe, with a p99 of 12 ms and
recall of 0.998. The tag passes its 505 tests.
