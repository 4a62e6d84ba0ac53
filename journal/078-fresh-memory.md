# 078: The memory of a fresh node

## Problem

Journal 042 left about 300 MiB of a fresh node unattributed. The goal is 1.7 times the raw vectors,
or 2,490 MiB at 3,000,000 x 128-d. **It is still missed, and the product is unchanged.**

## Measurements

`raftvec-bench ingest --single-node --phase-s 200`, with 4 cores of an 8-core AMD EPYC virtual machine
and data on tmpfs. The first four runs ran two at a time. We read `smaps` when indexing ended, after
12 s without requests, and after 6 s of queries, and stopped each run before its checks. In MiB:

| mimalloc setting | Resident | In arenas | Last, over raw | Load and index, s |
|---|---|---|---|---|
| The product's | 2,763, 2,673, 2,643 | 487, 396, 366 | 1.80 | 89 |
| The same | 2,762, 2,791, 2,636 | 488, 519, 364 | 1.80 | 85 |
| `MIMALLOC_PURGE_DELAY=0` | 2,605, 2,595, 2,599 | 333, 323, 327 | 1.77 | 91 |
| That and `MIMALLOC_ALLOW_THP=0` | 2,554, 2,541, 2,542 | 287, 275, 276 | 1.74 | 106 |
| The product's, counting live bytes | 2,753, 2,697, 2,662 | 476, 420, 385 | 1.82 | 81 |

Forcing a collection from a debugger failed, because the binary has no `mi_collect` symbol.

## Attribution

The last run wrapped the allocator to count live blocks by size. Owners are inferred from the sizes
and counts, not from stacks.

| Part | MiB |
|---|---|
| Mapped vectors and index | 2,252 |
| Program, libraries and stacks | 23 |
| Heap: records, checksums, key order and id map | 175 |
| Heap: log cache | 16 |
| Heap: 14 blocks of 1 to 16 MiB, whose owners are unknown | 44 |
| Heap: 4,400 blocks of 2 to 8 KiB, probably the bulk linker's partition | 17 |
| Heap: other live blocks | 9 |
| Free but resident in arenas, after the queries | 124 |
| Sum, with rounding | 2,662 |

- **The largest excess is free memory:** 207 MiB just after the load. An idle node can keep it for
  over 12 s, and releases part of it once requests arrive. The ratio therefore varies from 1.80 to
  1.91 with the time of the sample.
- **Immediate purging** saves about 160 MiB just after the load, but only 40 MiB once queries run.
  Its cost in replay and query speed was not measured, so it was not adopted.
- **Disabling huge pages** saves another 57 MiB, and that load took a sixth longer.
- **Live memory alone is 1.73 times the vectors.** No allocator setting reaches the goal. That also
  needs about 50 MiB less live memory, for example from the 14 large blocks and the partition.
