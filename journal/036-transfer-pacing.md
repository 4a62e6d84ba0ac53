# 036: Pacing recovery traffic

## Problem

When 16 nodes return together, their downloads fill the buffer of the link that they share, and
queries wait in it. The goal is a query p99 under 50 ms with 80% of the spare bandwidth used, without
a configured link speed.

## Fixed rate against queueing delay

`experiments/fixed-rate-pacing` runs the real transfer code on a simulated link with an unbounded
queue. Each cell is the link's utilization and the p99 of its queueing delay.

| Link, receivers | 14 Mbit/s each | 56 Mbit/s each | By queueing delay |
|---|---|---|---|
| 250 Mbit/s, 16 | 0.90, 8 ms | 1.00, about 1 s | 1.00, 11 ms |
| 1 Gbit/s, 16 | 0.22, 2 ms | 0.90, 4 ms | 1.00, 11 ms |
| 1 Gbit/s, 1 | 0.01, 0 ms | 0.06, 0 ms | 0.98, 9 ms |

A fixed rate is right for one link and one number of receivers. It remains as an optional limit.

## What failed on the way

The figures in this list are from the simulated link of the pacing tests.

- **The lowest round-trip time as the base.** A late receiver takes the others' queue for the base.
  At 100 Mbit/s the last of 16 finished in 3.8 s and the first in 16.1 s, with a delay p99 of 37 ms.
  With an absolute target they took 14.5 to 16.1 s, at 13 ms. The price is 2 s on a long path.
- **Growth at every probe.** With a donor's disk taking 50 ms, the window grew while the link was
  still idle, and the delay reached 875 ms. Growth in proportion to delivered bytes gave 19 ms.
- **A decrease computed from the ping alone** used 0.73 of the link behind that disk, because most of
  the window was not in the queue. Dividing by the request's latency gave 0.88.
- **Fewer pings and 96 KiB requests,** to save CPU. With 30% of calls stalled, utilization fell from
  0.81 to 0.77, and to 0.69 with the larger requests alone. Both were dropped.
- **Parts multiply failures.** The existing test with 30% failed responses no longer finished, since
  one lost part discarded its block. Parts are now retried.
- **One transfer probes for all.** If the peer lacked its group, the pings were rejected and the
  others stayed at the initial window, using 0.07 of the link. A rejection now counts as a sample.

**The log is bulk data too,** which the design had missed. With only snapshots paced, intact disks
gave a p99 of 115 ms at 250 Mbit/s, and 14 to 17 ms once the leader paced the missed entries (and the
benchmark pinned cores; the baseline has 106 to 123 ms with that pinning). A small shard whose log
is untrimmed recovers an empty disk from the log alone: the baseline put 1,876 MB on the slow link
for what took 570 MB on the fast one.

## The `rack` scenario

16 shards of 150,000 x 128-d with 188 tenants, each with 100 queries/s and 84 writes/s. The load
generator is behind the link with the rack, so answers share the transfers' queue, which holds
200 ms. 24 servers and the load generator share one 8-core AMD EPYC virtual machine, with data on
tmpfs. Runs were spread over four such machines. The p99 is that of the worst shard.

**The first version of the link was wrong.** Its token bucket was on the sender's device, where TCP
limits what each socket queues. The baseline then stayed at 29 to 39 ms at 1 Gbit/s, with BBR or
CUBIC. Its results with BBR and empty disks, three or four runs each:

| Link | Baseline: p99, ms | Paced: p99, ms | Baseline: utilization | Paced: utilization |
|---|---|---|---|---|
| 250 Mbit/s | 86, 117, 102 | 33, 32, 39 | 0.89 to 0.90 | 0.86 to 0.87 |
| 1 Gbit/s | 39, 39, 31 | 69, 54, 176, 434 | 0.74 to 0.81 | 0.73 to 0.81 |

At 1 Gbit/s the paced runs were worse, and invalid. In a traced run, the median ping took 8 ms but
the slowest 100 to 400 ms, in the same half seconds as pings under 1 ms. That points to CPU rather
than the link: small requests and pings cost about 2.3 cores in all at 250 Mbit/s and 3.6 at
1 Gbit/s, and the 16 returning nodes share 3. It was not confirmed on a larger machine.

The queues are now in a router's namespace. These runs used CUBIC and that topology, set up by a
script just before the benchmark got it. There is one run of the baseline and three of `8965aea`,
each on its own machine at the same time.

| Mbit/s | Outage | Baseline: p99, ms | Paced: p99, ms | Paced: utilization |
|---|---|---|---|---|
| 250 | Intact | 127 | 25, 15, 28 | no transfer |
| 250 | Empty | 10,000 (162 failed queries) | 45, 36, 37 | 0.85 to 0.87 |
| 250 | Donor crash | not run | 46, 32, 37 | 0.84 to 0.85 |
| 500 | Intact | 67 | 17, 15, 46 | no transfer |
| 500 | Empty | 289 | **130, 59**, 33 | 0.80 to 0.83 |
| 500 | Donor crash | not run | **148, 59, 60** | 0.84 to 0.87 |
| 1,000 | Intact | 21 | 22 | no transfer |
| 1,000 | Empty | 301 | **213** | 0.69 |
| 1,000 | Donor crash | not run | **86** | 0.72 |

**The target is met at 250 Mbit/s only.** With empty disks, the median fell from 143–184 ms to
11–13 ms at every speed, so the queue is controlled, but the tail is not. At 250 Mbit/s the first
receiver finished after 57 to 63 s of 69 s, against 11 s of 70 s for the baseline. No run had an
incorrect answer. Next: a machine with more cores, and less CPU for each request.

A shard whose donor dies while its third replica is empty has no majority, so those four shards are
reported apart and have no latency condition.
