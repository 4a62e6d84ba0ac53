# 2061: What a transfer costs its donor and its receiver

**Problem.** A download's first half second takes 14 to 20% of a busy donor's core (journal 1961). On 144 machines, saturated donors sent too little, and
clearing pages was 20% of a receiver (journal 2100). **None of the three is fixed.** One design failed, and the measurements change the suspects.

## A rate from the spare CPU gained nothing

Journal 1961 proposed a limit that follows the donor's idle time. I built it: every 50 ms the donor read its process's CPU time, and sent at the rate that would bring it to 80% of
its cores, but never below today's 40 MB/s per core. In a unit test it converged for costs of 1 to 6 ms/MB.

`scale --nodes 3 --racks 3 --shards 4 --rows 200000 --cores-per-node 1`, with six empty returns of 170 MB at each rate. The limit was switched between the outages of one cluster.
It was a development build, on a 32-core virtual machine with a load average of 100. The shares are the transfer threads' CPU time on both donors, whose other threads took 61 to 84%.

| Queries/s | Limit | Highest share in 250 ms, % | Time to serve, s |
|---|---|---|---|
| 1,300 | Today's | 16 to 20 | 3.3, 3.7, 4.1 |
| 1,300 | Spare CPU | 17 to 20 | 3.8, 4.1, 3.1 |
| 1,800 | Today's | 13 to 22 | 3.3, 5.1, 4.6 |
| 1,800 | Spare CPU | 16 to 21 | 3.8, 4.3, 3.4 |

Queries failed under both, even before the return, so the latencies compare nothing. The code was deleted.

**The least rate alone costs more than the spare CPU.** A donor sent about 35 MB/s with 10 to 12% of its core, or 3 ms/MB, where the constant's comment assumes 3%. The peak is at the start, when
the windows are smallest. So no limit in bytes removes it. My guess is the cost of each request: a window starts at 8 KiB, a ping follows every millisecond, and a block's first part reads and verifies the whole MiB.
The next attempt should charge the threads' CPU time, pings included, and needs a release build on idle cores.

## Saturated donors waited for a core

The records of the 144 machines show two donors of one empty voter, over 110 s:

| | Sent, MB/s | Transfer threads running; waiting | Query threads running; waiting |
|---|---|---|---|
| First donor | 17 | 0.10; 7.2 | 0.84; 8.9 |
| Second donor | 26 | 0.08; 6.9 | 1.01; 11.3 |

Their limit was 80 MB/s, so it was not the cause. The transfer threads got 4 to 5% of the node, behind ten runnable query threads. Those are now bounded by the cores, and the read replicas of
journal 2060 should keep such donors from saturating. Neither effect on the rate has been measured.

## The fresh pages are not buffers

`perf record -g` covered one empty return among three release nodes with 400,000 rows, on loopback and tmpfs. Of 4,715 samples of the transfer threads on both sides, 342 allocated and cleared pages:

| For | Share, % |
|---|---|
| The page cache of the written files | 43 |
| The sender's socket buffers | 32 |
| Heap or preloaded memory, first touched by a copy | 16 |
| Memory first touched by a file read | 5 |

Reusing block buffers could save at most a fifth of the clearing, or 1.5% of those threads. A byte needs one page of cache, and a second if it is preloaded. Dropping the cache after a preload would recycle the first,
but a reboot and the node's own donations read from it. That trade-off depends on the cost of a first touch, which was far higher on the 144 machines, so it must be measured there.
