# 1921: A scan of all sketches, near the speed of memory

**Problem.** Since journal 1803, a search without a graph scans every sketch. In `peak`, a query scans 79,000 rows on average, computed from the tenants' sizes,
and the ten largest tenants account for 94% of them. That was the largest cost of a node.

## Method

`measure_cells` now uses the server's allocator, and sends each query to a random one of 24 copies of the index, so that the sketches are 86 to 130 MB. A filter
asks for 40 results, and no filter for 10. The machine was a 32-core virtual machine (EPYC, Zen 4) under a load of 35 to 90, without performance counters. Compared builds
ran at the same time on three cores, so **compare only within a line.** With that load, the old search took 5.9 to 7.6 ns per row, not the 1.8 to 3.2 of
journal 1871, whose one table stayed in L3.

## Roofline

A sketch has 20 bytes at 128 dimensions. A C loop read 350 runs of 5 KB, as a table of 90,000 rows has, and did nothing else. The figures are ns per row, from three rounds.

| Runs | Prefetch | 4 KiB pages | Huge pages |
|---|---|---|---|
| Scattered | None | 5.6 to 5.8 | 4.2 to 4.4 |
| | Into L1, as before | 4.6 to 4.8 | 3.3 to 3.7 |
| | Into L2 | 3.3 to 3.4 | 2.1 to 2.3 |
| | Into L2, after one line of each page of 32 runs | **2.2 to 2.3** | 2.1 |
| Contiguous | Into L1 | 1.9 | **1.2 to 1.3** |
| Contiguous and in L3 | Into L1 | 0.9 | 0.9 to 1.0 |

The old scan was therefore at the limit of its access pattern, and that pattern was four times slower than the memory. TLB misses of prefetches overlap only if the
prefetches are a few instructions apart. Interleaving 2 to 16 runs gained under 10%, and prefetching only some of the lines lost.

The arithmetic is about 85 vector instructions per 16 rows with AVX2, counted from the source, and half as many with AVX-512. At four per cycle, that is 0.4 ns per row.

## What would read fewer bytes

I simulated these with NumPy on the data of `peak`: 90,000 rows, 465 topics, 351 cells from k-means, and 100 queries. A filter of 10% with k = 40 acts like k = 400.

| Option | k = 10 | k = 400 | |
|---|---|---|---|
| Skip a cell by the triangle inequality and its greatest radius | 0.4% of the rows | 0% | A cell's radius is about the distance of the neighbors. |
| The same by Cauchy-Schwarz on the residual | 8% | 2% | |
| The same for each row | 36% | 15% | It needs each row's norm, and batches sorted by it. |
| A first stage of 64 signs and a norm, where it pays: lines per batch, of 5 | 3.3 | 4.2 | A new format, and a second statistical test |
| The same with the best of 32, 64 or 96 signs for each cell | 2.8 | 4.0 | |

None was built. The second stage of a prefix is scattered, and so costs twice as much per line, which cancels the gain over a contiguous scan.

## Changes

| Change | Why |
|---|---|
| Prefetch into L2, and touch the pages of 128 cells first | The table above |
| **Packed sketches** | A copy in huge pages, used for each block whose blob is unchanged. It needs no change of writes or files. |
| Table entries whose sums fit a byte | 8 instead of 12 arithmetic instructions per register. The rounding adds about 1% to the variance, and is part of the bound. |
| No routing codes, and exact centroids for the order | A full scan needs every centroid anyway. The stopping rule and the last round of journal 1870 are deleted. |
| Test a filter's slots only for rows that pass their bound | Before, every row was tested. Locating the matches now pays only under 7%, not 12.5%. |
| Separate loops for the sums, the bounds and the matches | No branch depends on a sketch. |
| Load 64 codes together, and look up the best rows first | Each code is a TLB miss, and each lookup a chain of cache misses. |

Packing is a cache with a rent-or-buy rule: a table is packed again once searches have read 32 times its size outside the copy. A cold tenant is never packed, and a
purge or a migration starts without a copy. It takes only spare memory, as a graph does, and returns it when the table has halved.
