# 102: Pacing under jitter, and `rack` at full size

## Problem

On 144 separate 2-core machines, a rack returned with empty disks behind 10 Gbit/s. Nodes with quiet
donors received 110 MB/s. One with busy donors received 15 to 26 MB/s, while the link was idle. Round
trips there have a median of 2 to 5 ms, with stalls of 30 ms. The path therefore rarely appeared idle,
pings that waited behind queries shrank the window, and it regrew only by its square root.

## Options

A new simulated path has round trips of 3 to 11 ms, 16 ms more for a fifth of each second, and 2% of
calls stalled. The existing tests were not changed. The hardest one requires that the first of 16
staggered receivers at 250 Mbit/s takes over 3.2 s of the 6.4 s.

| Rule | Utilization with jitter | First receiver, s |
|---|---|---|
| Before | 0.18 | 3.4 |
| A: decrease only after 100 ms without a timely ping | 0.33 | 2.5 |
| B: a data request under 10 ms overrides a late ping | 0.38 | 2.0 |
| C: the growth rises by 2% of the window with each uncongested window | 0.64 | 1.1 |
| A, B, C and a slow start | 0.86 | 0.6 |
| B at 7.5 ms, and D: the square root's factor rises by half its base with each such window | 0.78 | 2.9 |
| B at 7.5 ms, and D by its base (chosen) | 0.79 | 4.8 |
| B at 7.5 ms, and D by twice its base | 0.83 | 1.8 |
| The chosen rule and A | 0.81 | 2.5 |

A, which amounts to a minimum over 100 ms, was our first choice and gained least. Growth in proportion
to the window favors the receiver that started first. The last column is not monotonic in the
parameters, so the chosen rule's margin in it is partly luck. The price is a longer queue: its p99
with 16 receivers rose from 11–12 ms to 14–18 ms.

The next run on the 144 machines, which had other changes too, filled the link and took 54 s.

## Busy donors

Donors there kept sending 40 MB/s while they refused queries. A donor now sends 10 MB/s in all while its
queries have a backlog (100). Only a unit test isolates that.

## `rack` at full size

`rack --rows 3200000 --outages intact,empty`, with one tenant and a new cluster for each run, on an
8-core AMD EPYC virtual machine with ext4. These are all such runs, and all are valid. The first is of
`b2ac16c` with the changes of `0316a57` and `94fd52b`, and the others of `94fd52b`. All precede the
change to jemalloc.

| Seed | Query p99, ms: 250 Mbit/s intact, empty | 1 Gbit/s intact, empty | Utilization: 250 Mbit/s, 1 Gbit/s |
|---|---|---|---|
| 11 | 13.7, 32.7 | 16.0, 29.5 | 0.86, 0.81 |
| 12 | 4.7, 28.0 | 48.9, 30.4 | 0.89, 0.81 |
| 13 | 13.9, 28.6 | 47.8, 31.9 | 0.87, **0.79** |

**With empty disks this is worse than 046,** which had 18 to 24 ms and 0.84 to 0.91 on tmpfs. One run
misses the utilization target of 0.80. The longer queue probably explains the latency: at 250 Mbit/s the
median is 13 to 14 ms, against 11 ms in one run of `cbc871a` on more cores. The window and the disk were
not measured apart. The 48 and 49 ms arose after the replicas began to serve, and were not profiled.
