# 124: A cold start on two cores

## Problem

In the deployment, a node served 5 to 9 s after a power loss, although reading its files took 1.1 to
2.1 s (107). **We reproduced that only in part, and the change here gains about a tenth.**

These runs start one node without peers or load, with 3,100,000 rows of 188 tenants and payloads, or
3.3 GiB in 600 to 740 files. It is pinned to two cores of an 8-core AMD EPYC virtual machine. The files
are evicted from the guest's page cache; the host's cache was not controlled.

## Phases

| Machine | `cat` of the files, s | Rows loaded, s | Indexes loaded, s | Serving, s | User, system CPU-s |
|---|---|---|---|---|---|
| Idle, ext4 on the disk; four runs | 0.7–1.1 | 0.5–0.6 | 0.8–0.9 | 0.9–1.0 | 0.6–0.7, 0.6–0.8 |
| Idle, ext4 on a loop device, as in the deployment; four runs | 0.7–0.8 | 0.5–0.8 | 1.0–1.3 | 1.1–1.4 | 0.6, 1.3–1.8 |
| A cluster loads on the other cores, on the disk; one run | 1.1 | 0.8 | 2.5 | 2.8 | 1.7, 1.2 |
| A cluster runs on the other cores, on the loop device; one run | 3.1 | 2.7 | 4.1 | 4.3 | 0.7, 6.3 |

We had expected a slow phase in the store, such as the payload indexes. There is none. In the slowest run,
a third of the samples allocated and zeroed pages, mostly for the page cache. This kernel has
`init_on_alloc`, and gives free memory back to its host, which must supply each page again at its first
touch (101). That work is on the node's two cores.

This probably explains the deployment, where the same work cost up to six times as much CPU on some
machines. It is not proven: on the idle machine, starts 25 s after the eviction took only 1.7, 1.5 and
1.9 s, and `cat` took 1.9, 1.1 and 1.5 s. Fragmentation is unlikely, since 739 files from incremental
saves had 1,295 extents.

## Options

On the idle machine, 16% of the samples touched each mapped page, and 9% hashed string ids for the id map.
Time to serve in ms, in five alternating rounds on the loop device, without LTO:

| Variant | Runs | Median |
|---|---|---|
| `cat` | 1,183, 1,196, 1,100, 952, 958 | 1,100 |
| Before | 1,213, 1,273, 1,605, 1,299, 1,708 | 1,299 |
| A: the verification faults the pages in, without a pass that touches them | 1,209, 1,153, 1,291, 1,437, 1,360 | 1,291 |
| B: the string ids are prefetched | 1,510, 1,182, 1,677, 1,338, 1,702 | 1,510 |
| C: the id map is built while the vectors are read (chosen) | 1,157, 1,054, 1,392, 1,232, 1,152 | 1,157 |
| A, B and C | 1,111, 1,120, 1,225, 1,044, 1,701 | 1,120 |

Only C was faster in every round. A would also weaken the rule that a mapped file is locked before
anyone reads it.

## Not tried

Serving before the vectors are read would halve the pages that a start needs. But queries would then wait
for the disk and for verification, and the same zeroing would compete with them.
