# 123: Pacing on oversubscribed cores

## Problem

With eight `faults` runs on 8 cores, about half failed the liveness check (110). The suspects were the
window, the donor throttle and the low priority of the transfer threads. All runs here are on an 8-core
AMD EPYC virtual machine.

## Cause

We traced every probe of eight runs, six of which failed. A compiler ran beside them. The median ping
took 20 ms and the 90th percentile 68 ms, on loopback. **The window was at its 2 KiB minimum for 73% of
the time,** and at 8 KiB or less for 96%.

The rule for long paths should have raised the target, but it needs 2 s without a timely ping, and 29%
of the pings were timely. It also tracks the minimum, which scheduling delay does not raise.

## Options

A simulated path adds 0 to 80 ms to each call. In a second test that delay ends after 3 s, while 16
receivers share 100 Mbit/s.

| Rule | One receiver, MB/s | Queueing delay p99 after the cores are free again, ms |
|---|---|---|
| Before | 0.13 | Under 25 |
| A: the target is the median ping of a second in which the window was small, and expires after 8 s | Not recorded | 102 to 129, for all of the next 18 s |
| B: the target is at least three times the median difference between successive pings (chosen) | 10.6 | 132, 58 and 42 in the first three seconds, then 15 to 16 |

**A was our first choice, and it sustains its own queue.** The expiry does not help: a receiver that
backs off learns the others' queue as its new target. B measures what a standing queue lacks. A queue
changes by a small share between two pings, so a target derived from that change shrinks back to 10 ms.

A larger minimum window or a minimum rate was rejected by arithmetic. 32 paths behind 250 Mbit/s have
10 KB each at the target, so no useful minimum fits.

The factor comes from replaying 27,000 traced pings:

| Factor | None | 2 | 3 | 4 | 6 |
|---|---|---|---|---|---|
| Late pings | 72% | 48% | 31% | 20% | 10% |
| Decreases per 100 pings | 21 | 10 | 5.5 | 3.2 | 1.3 |

A higher factor allows a longer queue, so we took the lowest that leaves most pings timely. The rule
ends at a window of 256 KiB, because beyond that the transfer itself may be what loads a donor's cores.

The existing test with 16 receivers gives the same figures as before. Where 30% of the calls stall for
30 ms, utilization rose from 0.95 to 0.97, and the queue's p99 from 22 to 38 ms.

## Results

With the same seeds, the window was at its minimum for under 1% of the time, and above 16 KiB for 61%.
The other two suspects needed no change.
All eight runs passed, with a compiler beside them for most of the time. So did eight with new seeds
(701 to 704, and 711 to 714 with `--edits`) on a later build. Their slowest recoveries took 22 to 35 s,
against the limit of 90.

One full-size `rack` run of `7b84cec` with seed 21 was valid; docs/pacing.md has its table. At 250 Mbit/s it
equals 102. At 1 Gbit/s the p99 with empty disks was 39 ms, against 30 to 32 there. The returning nodes
share three cores in that scenario, so the raised target may be the cause. The builds did not alternate.
