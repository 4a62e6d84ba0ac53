# 100: Background threads that yield

## Problem

`snapshot` missed its p99 ratios (077), and `failover` was mostly invalid on 2-core nodes (047). Entry
077 showed that a nice value does not make a thread leave its core for a request.

Unless stated, runs use an 8-core AMD EPYC virtual machine on a shared host, Linux 7.3 with a 4 ms
tick, ext4, builds without LTO, 3,000,000 rows and `--cores-per-node 2`. Each run starts from a copy
of the same freshly loaded data. There are fewer than three runs of most variants.

## Waiting for a core

A request passes through three threads, with 380 µs of work, while two background threads are busy on
the same two cores. These are two runs of a C prototype on a 32-core machine.
[experiments/scheduling-policies](../experiments/scheduling-policies) is its main part in Rust.

| Background threads | p99, ms | Their work, relative |
|---|---|---|
| None | 1.4, 1.3 | |
| Nice 5, as before | 9.9, 12.2 | 1.00 |
| `SCHED_BATCH`, nice 19 | 9.9, 8.9 | 1.00 |
| `SCHED_BATCH`, nice 5, a 10 ms slice | 6.8, 6.9 | 1.00 |
| `SCHED_BATCH`, nice 5, a 0.1 ms slice for the request's threads | 4.6, 4.2 | 1.00 |
| `SCHED_IDLE` | 3.3, 2.5 | 1.01 |
| `SCHED_BATCH`, nice 5, `sched_yield` every 200 µs (chosen) | 1.1, 1.0 | 0.99 |

We had expected `SCHED_IDLE` to be the bound. Yielding beats it, and starves no recovery. Its cost is
a call in each background loop.

## Waiting for the disk

An append of 10 KB and its `fdatasync`, beside a save of 300 MiB. Three alternating runs:

| The save syncs | Append p90, ms | p99, ms | Save, s |
|---|---|---|---|
| No save | 0.8, 0.6, 0.7 | 1.1, 0.8, 0.9 | |
| Each 5 MiB file, as before | 3.1, 2.8, 3.1 | 3.7, 3.5, 3.8 | 0.37, 0.32, 0.35 |
| Each MiB, by `sync_file_range` | 1.2, 1.4, 1.3 | 1.5, 3.5, 3.3 | 0.40, 0.39, 0.40 |
| Each MiB, by `fdatasync` (chosen) | 1.2, 1.3, 1.4 | 1.6, 2.1, 2.0 | 0.48, 0.45, 0.47 |

Writes of 256 KiB brought the p90 to 0.7 ms, but a restart then maps the file in 27 ms per 400 MiB
instead of 7.5. Pauses between writes lowered the p99 mainly by adding unaffected appends to the sample.

## `snapshot`

p99 in ms without saves and during saves, with `--steady-phases 1`. One run each.

| Build | Queries | Ratio | Writes | Ratio |
|---|---|---|---|---|
| `cbc871a` | 5.1, 6.0 | 1.18 | 8.9, 10.3 | 1.16 |
| Yields | 2.4, 3.1 | 1.28 | 5.3, 8.4 | 1.59 |
| Yields, 256 KiB writes with pauses | 4.5, 5.0 | 1.11 | 8.1, 9.4 | 1.17 |
| `2eddd98`: yields, a sync for each MiB, and other work's changes | 4.4, 5.3 | 1.22 | 8.6, 8.0 | 0.93 |

The second and third rows run the same code while nothing is saved, so their 2.4 and 4.5 ms show the
host's noise. These runs establish no gain.

## `failover`

Profiles in 100 ms intervals, beside the latencies, showed two causes that 047 had missed.

- **A save took up to half of a node,** and all three latency spikes that we traced apart from the
  election coincided with one. A nice value divides one core. Linux may put both query threads on one
  core and leave the other to background threads. The read pool now reports a backlog, during which
  each background thread sleeps until it is within its share. A save then took about 6% of the node.
- **Too small a share for linking sustains an overload.** Our first share for index workers was 25%,
  the intent of their nice value. It only kept up with 4,000 writes/s. The 2,000 to 3,000 rows that an
  election leaves unlinked then stayed for the whole 10 s, and every query scanned them. The share is
  now 40%.

| Build | Queries/s | Writes resume: killed, paused, ms | Token p99: killed, paused, slow, ms |
|---|---|---|---|
| `cbc871a` | 25,307 | 69, 625 | refused, 57, 333 |
| | 18,227 | 53, 616 | 7, 47, 42 |
| Yields, 400 ms timeout | 19,078 | 66, 420 | 15, 56, 19 |
| | 19,755 | 68, 438 | 38, 62, 23 |
| Those, and a share of 25% for linking | 18,072 | 60, 425 | 62, refused, 19 |
| | 19,059 | 87, 469 | 51, refused, 201 |
| The same build without yields and shares | 20,737 | 77, 425 | 39, refused, 42 |
| `2eddd98`: 40%, and costlier queries | 9,305 | 94, 503 | 14, 42, refused |
| | 13,642 | 65, 446 | 107, refused, 158 |
| The same build without yields and shares | 9,259 | 103, 462 | 100, refused, 39 |

**At 70% load on two cores the target is still missed, and the table shows no gain in validity.** The
only valid run is of the old build. Writes take about 35% of such a node, so 70% of the rest leaves
a fifth spare. The measured capacity of one build varied by 39% and 47% between runs, which is more.

### The silence timeout

A follower now suspects a silent leader after 400 ms instead of 600, which shrinks the backlog after
an election by a third. A tighter bound in the simulated test then showed that the timer could
overshoot by 100 ms; that is now 25 ms.

### Writes after a kill

In the six runs whose logs we read, writes resumed 14 to 31 ms after the killed process
had exited. The exit took about 50 ms, and about 90 ms for a node whose files had been read from a cold
disk and were still mapped. That probably explains the earlier runs above 100 ms, and is unchanged.

## Four cores for each node

`compare` with `94fd52b`, on 16 cores of a 32-core machine whose other cores and disk were busy. All runs
are valid. They did not alternate with another build.

| `failover`, queries/s | Writes resume: killed, paused, ms | Token p99: killed, paused, slow, ms |
|---|---|---|
| 25,520 | 94, 429 | 5, 9, 19 |
| 29,664 | 81, 434 | 7, 8, 17 |
| 23,590 | 100, 434 | 14, 21, 18 |

| `snapshot --steady-phases 2`: query p99, ms | Ratio | Write p99, ms | Ratio | Write amplification |
|---|---|---|---|---|
| 7.1, 6.9 | 0.97 | 11.4, 11.4 | 1.00 | 5.9 |
| 2.2, 2.7 | 1.20 | 4.4, 5.8 | **1.32** | 7.7 |
| 2.8, 2.4 | 0.88 | 6.6, 10.4 | **1.57** | 8.2 |

The query ratio meets its goal of 1.25 in these runs, and the write ratio in one.
