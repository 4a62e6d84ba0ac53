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
