# 047: Failover at 3 M rows

Entry 034 had no valid run, and writes resumed only 152 ms after a kill at 3 M rows. Entry 061 has
the changes to hedging. All runs here use 8-core AMD EPYC virtual machines and builds without LTO.

## Writes after a kill

Linux closes a killed process's sockets only after it has freed its memory. A test process with 3 GiB
closed its socket after 446, 532 and 508 ms with 4 KiB pages, and after 27, 27 and 21 ms with huge
pages. With rows in the heap, writes resumed after 236 ms. Once row columns had their own huge-page
mappings, 88% of a node's anonymous memory was in huge pages, and every run was under 100 ms.

Two designs would make that independent of the memory size. Neither was built. A second process
that shares the address space would defer the freeing, but doubles the memory that tools report. A
thread with its own descriptor table could signal the exit to peers, but not to clients.

## Queries

Each node and the load generator have two cores (`--cores-per-node 2`). On shared cores, a stopped
node's share adds to the capacity of the others. "Refused" means that over 1% of queries failed as
overloaded. Rows with the same build and tenant count are successive runs on one cluster.

| Build | Tenants | Queries/s | Writes resume: killed, paused, ms | Token p99: killed, paused, slow, ms | Valid |
|---|---|---|---|---|---|
| Streams, before 061 | 188 | 11,745 | 60, 645 | 24, refused, 317 | no |
| With 061 and pipelined appends | 188 | 13,445 | 74, 651 | 7, 10, 16 | yes |
| | 1 | 7,580 | 65, 646 | refused, refused, 31 | no |
| `0144193`, 1.5 M rows | 1 | 18,683 | 58, 629 | refused, 27, 57 | no |
| `3d554c3` | 1 | 17,352 | 84, 630 | 109, refused, refused | no |
| | 1 | 12,800 | 74, 625 | 21, 11, 22 | yes |
| `46539c4`, paced calibration | 1 | 16,891 | 82, 628 | 182, refused, 96 | no |
| | 1 | 16,434 | 90, 634 | 163, 108, 274 | no |
| | 1 | 15,433 | 80, 628 | 147, refused, 105 | no |
| | 188 | 15,163 | 95, 634 | 11, 30, 54 | no |
| | 188 | 25,049 | 85, 640 | 83, refused, 73 | no |
| | 188 | 21,941 | 82, 699 | 19, 33, 45 | yes |

**With two cores for each node, the write targets are met in every run. The query target is missed in most.**

### Calibration took a core

In per-second profiles, the refusals coincided with index threads using 0.9 of a node's two cores
instead of 0.35, for 10 to 20 s. That was a calibration. A higher nice value was not tried, because
the same threads link, and unlinked rows raise the cost of every query.

A repeated calibration now pauses after each step for nine times the cost that queries had during
the step. That needs no clock, and leaves idle or lightly loaded nodes at full speed. Index threads
then stayed at or below 0.54 cores under the load.

**We expected that to make the runs valid, and it did not.** The table shows no gain in validity.

### What remains

At 70% of their measured capacity, two replicas are 83 to 100% busy. At saturation the runtime's
threads use 1.5 cores, and at 70% of the queries still 1.2 to 1.5. Applying and saving 4,000 writes/s
is a fixed cost, and we infer that batches are smaller, since fewer queries wait. Linking takes
another 0.35 cores, and sweeps raise that to 0.5 at times. Profiles of slow and fast 200 ms intervals
differ in no single function, so the remaining cause appears to be a plain lack of spare CPU. The
measured capacity also varies by up to 65% between runs on one cluster.

The scenario's 70% and its capacity measurement were left as they are. For sizing, these successive runs
of a slightly later build, with one tenant, used `--load-percent`. All are valid.

| Load | Queries/s | Writes resume: killed, paused, ms | Token p99: killed, paused, slow, ms |
|---|---|---|---|
| 50% | 11,908 | 85, 626 | 6, 17, 16 |
| 60% | 12,946 | 64, 623 | 10, 34, 38 |
| 50% | 9,745 | 81, 620 | 6, 8, 19 |
| 50% | 9,006 | 81, 629 | 10, 37, 16 |

The runs with the standard four cores for each node are in `docs/benchmarks.md`.
