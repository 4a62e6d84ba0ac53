# 1700: The return of an empty rack

## Problem

In `peak`, an empty rack served after 7.5 s at 14,900 queries/s, and after 23 s with failed queries at 18,200 (journal 1430). The second figure is
the donors' least rate: 2.3 GB from ten donors at 10 MB/s. One query that waited 15 ms lowered a donor's rate by 30%, so any rate near the
capacity ended at that floor, and the suspension of journal 140 began only after 2 s of waits over 50 ms.

## Method

`peak --nodes 3 --racks 3 --shards 12 --rows 400000 --tenants 1000 --declare-tenants --write-rate 400 --backfill-rate 200 --phase-s 4`, with one
core for each node, so a node has twelve replicas as at full size. It ran on a 32-core virtual machine (AMD EPYC) beside compilers, without
link-time optimization, and with the graph index. **The compilers changed a run's result more than any of the changes did,** so only the CPU shares and the traces
from it are evidence. The starting build showed the symptom: 3.0 s at 1,500 queries/s, and 6.3 and 8.7 s with failures at 2,500.

## Where the time went

| Finding | Evidence | Change |
|---|---|---|
| Donors throttled themselves | Their transfer threads fell from 26% of a core to 5% within a second, while the receiver was 30% idle. | A fixed 40 MB/s for each core while queries are late, and no limit otherwise. The controller and its suspension are deleted. |
| The window grew for 2 s | Half of the pings took over 3.3 ms, and a tenth under 1 ms. The median window was 32 to 43 KiB in the first second, and 1.2 MiB in the second. | A path is idle if the least of three pings is short. |
| Pings ran on the query threads | 300 a second for each donor on one core, and up to 1,000 | Every 8 ms from a window of 1 MiB on |
| Every download ended last | The first of twelve replicas served after about 2.7 s of 3.0. | Four run at a time, ordered by bytes over read load. The first served after 0.9 s of 3.9. |
| The rejoin poll ran throughout | 20 polls a second for each replica, to both donors | Once a second during a download |
| A replica served before its vectors were mapped | Its queries went to the blocking threads, and read each reranked row from a file. | The download preloads row files too. Loading 768 MiB afterwards takes 0.7 ms instead of 22. |

**The order has a price.** Once the first replicas served, their queries and index work took the receiver's CPU, and its transfer threads fell from 37% to 22%.
I made a recovering node report 5 ms more queue delay, so that routers would send it only what its peers delay. Six returns at 1,300 queries/s, alternating, took 3.4, 7.5 and 3.4 s
with that, and 2.6, 5.6 and 6.1 s without. The CPU shares were alike, so it was dropped. It deserves another run on an idle machine.

A request for a snapshot causes no save, and read replicas were already donors. The receiver's choice of the donor with the fewest outstanding
blocks already prefers the less busy one.

The least rate is in bytes, not in CPU time, because on the machines of journal 130 much of a byte's cost was the hypervisor's. Donors there
settled at 33 to 50 MB/s, and the new floor is 80 MB/s on two cores. A rack behind 10 Gbit/s takes only 39 MB/s from each of 32 donors, but **this has not run on
separate machines.**

## Results

Time to serve in seconds, in the same small cluster. The builds did not alternate, the machine's other load varied, and the changes were not timed separately.

| Build | 1,500 queries/s | 2,500 queries/s |
|---|---|---|
| Starting build, two runs | 3.0 in the first | 8.7 and 6.3, with 216 and 2,336 failed queries |
| With the throttle, window, order and preloading above, on a quieter machine | 2.4 | 3.6, valid |
| With the pings and the placement too, and journal 1640's admission, on a saturated machine | | 5.0 to 11.6 in six returns, each with 9 to 2,169 failed queries |
| All changes, and the cell index, on a saturated machine | 3.2, with one shard's p99 at 98 ms | 3.7 and 4.1, both valid |

In the last row the receiver is the limit, and donors spend at most 19% of a core on transfers. `peak` has not run at full size with these changes.

## CPU for each byte

`measure_download` fetches 768 MiB with TLS over loopback. Milliseconds for each MiB, from a profile that totals 1.7 on each side; without the profiler, the donor takes 1.3.

| Donor | | Receiver | |
|---|---|---|---|
| Two copies in user space, one of them in rustls | 0.35 | Copies in user space | 0.38 |
| Copy from the page cache | 0.23 | Copy into the page cache | 0.19 |
| Zeroing and filling socket buffers | 0.25 | Copy from the socket | 0.13 |
| AES-GCM | 0.15 | AES-GCM | 0.15 |
| XXH3 | 0.09 | XXH3 | 0.07 |
| Wake-ups, TCP and the rest | 0.6 | First touch of new pages, in addition | 0 to 1.3 |

With TLS in user space, the donor's roofline is about 0.8: those parts without one copy and the rest. Kernel TLS would remove the copies, but this kernel lacks it.
A donor of `peak` sends about 230 MB, which is 0.3 CPU-seconds, so the cost of a byte was never the problem. Two attempts at it were dropped:

| Attempt | Result, alternating with the starting build |
|---|---|
| A 64 KiB buffer under rustls, which reads 4 KiB for each system call | Receiver 1.34 and 1.45, against 1.45 and 1.42. System calls are cheap on this processor. |
| Reading a block directly into its response | Donor 1.24, 1.31 and 1.15, against 1.32, 1.35 and 1.28 |

Doubling the window until its first decrease was dropped too: the first of 16 simulated receivers then took 1.5 s of 6.4.

## The log's fsync

Twelve downloads had up to 384 files open, and each synced 8 MiB by itself. A script wrote and synced 4 MiB files beside a loop of 4 KiB appends with fsync, on ext4, twice:

| Concurrent files | MiB/s | Longest fsync of the log, ms |
|---|---|---|
| 192 | 1,174; 1,534 | 50; 461 |
| 16 | 1,039; 2,004 | 25; 30 |
| 4 | 645; 1,359 | 24; 11 |

A node's downloads now sync at most 16 MiB at once, in pieces of 4 MiB. The throughput varied with the cost of new pages, 0.5 to 3.2 ms for each MiB.

## No copies without headroom

Rebalancing waited for unreachable nodes, but not for one that had returned empty, which reports no bytes and so looks like the cheapest target. A read replica waited only for
its own shard's voters. Both now wait for every voter, for at most ten minutes. Tenant moves already did. Leadership returns as before: that copies nothing, moves work
to the returned node, and would otherwise wait for the end of a rolling restart.

## The cold start at 768 dimensions

Journal 199 suspected reranks from a cold page cache, or the copy of the index. A C program made 500 queries/s of 40 random 3 KiB reads each from 2 GiB of uncached files:

| Beside the queries | Load, s | p99, ms |
|---|---|---|
| Nothing | | 10 |
| Loading the files as the server does | 1.3; 1.8 | 15; 33 |
| Loading them in reads of 512 KiB | 5.5; 5.5 | 23; 25 |

The disk therefore does not explain 320 ms here, and smaller reads gain nothing. A cold restart of 200,000 rows on one core had a p99 of 29 ms, while the index copy and the
loading took 36 to 56% of that core. That leaves CPU as the likely cause, which **was not confirmed at full size.** Cells are used where they are loaded, so the copy is gone.

The 130 MB/s were not reproduced either: one download of 768 MiB runs at 0.7 to 1.2 GB/s. That run had the old throttle and window.
