# 1621: What a search of cells costs when its tenant is not in the cache

**Problem.** Journal 1401 measured one tenant, whose cells stay in the caches. A node has thousands. `measure_cells` sends each query to a random tenant,
among 600,000 rows of `shard` or 200,000 to 300,000 of `shard_768`, for 10 results. The AVX-512 kernels ran here for the first time, and pass their tests.

## Method

The machine was a 32-core EPYC virtual machine under a load of 30 to 80. Three copies of one binary, run at once on three cores, differed by up to 38%. So each
comparison ran its variants in one process, alternating every 20 queries. Two equal variants then agreed within 5%, apart from the first batch of a process.

**A wrong lead.** The first profile had calls of `Zip::new` and `array::from_fn` inside every kernel, which doubled the time. That build had
`lto = "off"`. With the repository's `lto = "thin"` they are inlined, so the kernels' speed depends on that setting.

## Roofline

| Rows | Cells | Sketches | Codes | Originals | kB read, 128-d and 768-d | µs at 10 GB/s | µs measured |
|---|---|---|---|---|---|---|---|
| 50 | 1 | 64 | 34 | 14 | 13, 57 | 1, 6 | 9, 23 |
| 500 | 2 | 520 | 54 | 14 | 25, 79 | 3, 8 | 18, 37 |
| 5,000 | 18 | 5,300 | 110 | 15 | 133, 285 | 13, 29 | 51, 70 |
| 50,000 | 87 | 24,000 | 310 | 17 | 560, 1,120 | 56, 112 | 99, 209 |
| 300,000 | 270 | 74,000 | 790 | 20 | 1,700, 3,400 | 170, 340 | 388, 561 |

The bytes are computed from the counts, and 10 GB/s is an assumed bandwidth of one core. The times are the best of three runs of `CellIndex::search`, before the change below. Tenants
of 50,000 rows or more are within 1.7 to 2.3 times of that limit. Smaller ones pay 5 to 20 µs for encoding the query, selecting among candidates and
dependent cache misses. At 50,000 rows the profile is 51% sketches, 19% codes, 14% the lists of batches and 5% the stopping rule.

A filter that selects 10% or 50% costs 0.8 to 1.6 times as much as none, because it still touches most batches. At 2% it costs 0.3 to 1.0 times as much.

## Changes

| Change | CPU against the unchanged search | |
|---|---|---|
| **Blocks in huge pages** | 0.84 to 0.92 from 50,000 rows; 0.89 to 0.94 at 5,000; 0.92 to 1.0 below | Kept at first, and then removed (journal 1801) |
| Prefetch a candidate's slot with its code | 0.94 to 1.02 | Not kept |
| Prefetch sketches twice or half as far ahead, or while the batches are listed | 0.96 to 1.07 | Not kept |
| Prefetch a code when its row becomes a candidate | 0.98 to 1.09 | Not kept |
| Prefetch the first routing codes before the query is encoded | 0.95 to 1.04 | Not kept |
| Test a filter's bitmap with a gather | 0.95 to 1.06 | Not kept |
| With that gather, locate a filter's rows only up to 6% | 0.87 to 1.03 at 10% | Not kept: it loses the exact counts for correlated filters. |

Huge pages first seemed useless, as in journal 1401. That experiment used glibc's tunable, which did not reach the arenas of other threads.

The pool of the columns reuses only chunks of equal size. A table's cells grow together, so each size would keep its own peak. `cells/arena.rs` instead takes the best fit and
joins free ranges. After an import, the resident memory was 0.88 to 1.17 times that with glibc's heap. The memory of a deleted tenant that shares regions
with others is reused by cells, and not returned to the kernel.

## Open

- **Fewer sketches** is the remaining large factor: a search reads all of a 5,000-row tenant and half of a 50,000-row one, because the rule needs 24 cells to fit its tail.
- Comparing the codes of all of a selective filter's rows, without sketches, would not pay: a code costs about 85 ns and a batch 53.
- A layout for `vpermb` and `vpdpbusd` needs 7 instead of 11 instructions per line, but AVX2 could not use it.
- Journal 1401's queries that read thousands of originals, its many outlier cells and the rule's reserve are unchanged.
