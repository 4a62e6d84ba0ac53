# 1940: A cold replica leaves the reads to busy peers

## Problem

A rebooted node served before its vectors were in memory, and then failed queries for about five seconds ([1760](1760-the-limits-of-peak.md), limit 1).
That entry did not know whether the disk or the CPU held the reads, and estimated 4 s for loading the vectors first.

## Method

`peak` with half of a node's rows and half of its cores: `--nodes 3 --racks 3 --cores-per-node 1 --rows 560000 --shards 6 --tenants 1125 --clients 2
--write-rate 500 --backfill-rate 250 --outages node`, on ext4, on five cores of a 32-core virtual machine whose other cores were busy.
Every 250 ms a script read `/proc/PID/io` and each thread's `schedstat`. Two builds took turns as the rebooted node of one loaded cluster.

## Where the time went

One reboot at 2,000 queries/s. Times are milliseconds of the node's one core in each second, and waits are summed over threads.

| Seconds | Phase | Computing | Runnable without a core | Read from the disk, MiB/s |
|---|---|---|---|---|
| 0–1.25 | Log, rows and index | 500 | | 340 |
| 1.25–1.75 | Replay and catch-up | 690 | | 80 |
| 1.75–4.5 | Serving cold | 770: 20 request threads 320, the runtime 250, the loader 110 | Request threads 3,900; the loader 610 | 120 |
| From 4.75 | Serving warm | 530: request threads 60, the runtime 370 | Request threads 200 | 0 |

**The CPU held the reads, and the disk was at 4% of its rate.** A cold read costs about twice as much, because it changes threads twice and makes two system calls for each original.
That saturates the core, of which other processes took the rest. The loader, which alone can end that, then gets a ninth of it.

## Roofline

1 GiB in files of 4 MiB, evicted from the guest's page cache, on two cores; two runs.

| Method | Seconds | CPU-seconds |
|---|---|---|
| `O_DIRECT` into one reused buffer, four threads: the disk alone | 0.35, 0.26 | 0.02 |
| `sendfile`, then map and lock, on one thread (as before) | 0.63, 0.56 | 0.26, 0.24 |
| The same on four threads (chosen) | 0.41, 0.34 | 0.28, 0.23 |
| Page faults in a mapping with huge pages | 0.72, 0.98 | 0.96, 1.76 |
| `O_DIRECT` into new huge pages | 0.38, 0.58 | 0.14, 0.45 |
| `O_DIRECT` into new 4 KiB pages | 0.53, 0.52 | 0.57, 0.59 |
| Only touching new huge pages | 1.89, 0.05 | 2.16, 0.06 |
| For comparison, 16,384 random reads of 512 bytes in batches of 16 | 0.23, 0.20 | 0.13 |

The node's 330 MiB need 0.1 s, not 4. A random read costs 8 µs, which would load 32 KiB. So **a few hundred cold queries cost as much as loading everything.**

## Options

| Option | Outcome |
|---|---|
| Cheaper cold reads, by io_uring or on the socket threads | Not built. A miss still costs 4 to 8 µs ([197](197-reading-methods.md)), and a node that a rack's loss leaves 85% busy has no room for tens of them in a query. |
| Direct reads into huge pages | Not built. They are the cheapest, unless the host has to supply the pages, which then costs eight times as much as the mapping. |
| Hot tenants first | Impossible: a segment holds rows of all tenants ([196](196-vectors-on-disk.md)). |
| Always load before serving | 3.1 M vectors of 768 dimensions need 3 s, which is the whole gate. It would also delay idle shards, and all answers after a power loss. |
| Load within the restore | It delays the replay and the vote, and must decide before any peer has answered. |
| **Keep the read gate closed while a serving peer is busy** | Chosen. A serving peer both measures the load to come and proves that someone else can answer. |

The threshold of a third is an estimate, not a measured optimum. The peer's figure has only the store's time and 450 µs for each read, and the loader needs up to 40% besides.

Segments that the replay had compacted were read row by row from their sources. They now load the sources' files, and merge them in memory.
The id map prefetches string ids, whose cache misses were a fifth of the restore's samples on the parallel threads. Neither was timed by itself.

| Event during the wait | Result |
|---|---|
| The other follower dies | The replica acknowledges writes, and the leader answers reads. |
| No peer serves any more | It serves within 500 ms. |
| A slow disk, or a vector file that is damaged | It serves after 10 s, or once nothing more can be loaded. |
| A peer runs 0.3.0 | Nothing is asked below cluster version 4. |

## Results

Four reboots in turn at 1,500 queries/s. The machine was much busier during the first two, when even the steady p99 was 44 and 88 ms.

| Build | Time to serve, s | Worst shard's p99, ms | Failed | Serving while cold, s |
|---|---|---|---|---|
| New | 1.49 | 50 | 0 | 0 |
| Old | 1.63 | 180 | 5 | 2.0 |
| New | 0.93 | 7 | 0 | 0 |
| Old | 0.88 | 41 | 0 | Not read |

The replicas waited 48 to 182 ms in the third reboot.

## The whole of `peak`: inconclusive

5b224cc1 alternated with a build whose threshold disables the wait, on an idle 32-core virtual machine: `peak --settle-s 15 --query-rate 24000 --outages rack,rack`.
**No reboot was valid with either build.** The rate was a mistake: it was already invalid without an outage in at least four of the six runs, at 840 to 960 µs for each query.

| Build | Without an outage, failed | First reboot: failed; time to serve, s | Second reboot: failed; worst shard's p99, ms; time to serve, s |
|---|---|---|---|
| Without the wait, delayed by the host | 9,375 | Not printed | 14,265; not printed; not printed |
| Without | 1,586 | 5,799; not printed | 114; not printed; not printed |
| Without | 0 | 5,023; 7.1 | 164; failed; 1.7 |
| With | 3,165 | 650; 4.3 | 0; 71; 2.4 |
| With | 0 | 7,043; 3.7 | 731; failed; 3.1 |
| With | 2,128 | 14,261; 7.7 | 0; 110; 2.6 |

The first two runs without the wait timed out in their final check. The others had no violation. The first errors name overloaded shards, and the placement had had only 15 s to settle.
The second reboots suggest fewer failures for 0.7 to 1.4 s more time to serve, against one sample, and prove neither. Rates of 16,000 and 20,000 remain to be measured.

## One shard at its true size for each core

`restart --payloads --tenants 188 --cores-per-node 1`, one run each, with the new build. Both are valid, and no query failed.

| | 1.5 M x 128-d, two generations | 500,000 x 768-d |
|---|---|---|
| Queries/s; writes/s | 1,200; 500 | 375; 1,000 |
| Decision | Warm up first | Serve cold |
| Time to serve, warm; cold, s | 0.77; 2.03 | 0.62; 0.69 |
| Cold: restore; replay; warm-up; catch-up, s | 0.78; 0.02; 0.99; 0.15 | 0.29; 0.06; 0; 0.25 |
| Cold: MiB read before serving, and their time at 3 GiB/s | 2,080; 0.7 s | 350; 0.1 s |
| Cold: query p99, ms | 17 | 29 |

The first is half of a deployment's node, and the second 65% of a quarter of the 768-d gate's. Neither full size was run.

**Random reads made the later load dearer.** In the second run the loader took 0.75 CPU-s for each GiB, mostly in the kernel's loops over pages. Linux fills the gaps between randomly read pages with
small pages. Loading 1 GiB after 100 random reads in each 16 MiB took 0.54, 0.54 and 0.55 CPU-s, and 0.19, 0.44 and 0.37 when the cached pages were dropped first, as the loader now does.
Without random reads it took 0.14 to 0.51, probably as the host had to supply the pages. The gain in a node was not measured.

## What stands in the way

The first run takes three times as long as its disk needs, and its one core is the limit.

- **Filling the page cache** costs 0.14 to 0.5 CPU-s for each GiB, and mapping and verifying another 0.1. Only direct reads into huge pages avoid the first, and only where memory is not returned to a host.
- **The restore** takes 0.42 s with a warm cache. It rebuilds the id map, the map from items to vectors and the cells' locations, and no other function had over 7% of its samples. Storing them would trade that for reads and larger saves.
- **The disk is idle** for 0.5 s of the restore. Reading the vectors ahead then gains nothing on a saturated core, but could on a slower disk, which was not available.
- **The cells are still copied** from their files after the replica serves, in about 0.4 s of spare CPU time. Keeping the files needs a count of each one's live blocks, or replaced blocks would stay in memory.
