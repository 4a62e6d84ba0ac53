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

## Results

CPU time per search in µs, before and after, with AVX-512 and a load of 85 to 100. The line for 90,000 rows has three runs, and the others one.

| Dimensions | Rows | No filter | 50% | 10% | 2% |
|---|---|---|---|---|---|
| 128 | 500 | 42; 41 | 60; 63 | 48; 49 | 23; 26 |
| | 5,000 | 75; 61 | 127; 106 | 116; 90 | 75; 67 |
| | 20,000 | 214; 129 | 346; 196 | 311; 198 | 185; 158 |
| | 90,000 | 910, 710, 708; 401, 397, 506 | 1,462, 1,131, 1,015; 577, 641, 703 | 1,048, 856, 1,022; 632, 627, 707 | 505, 472, 672; 339, 393, 399 |
| 768 | 5,000 | 156; 116 | 229; 209 | 210; 172 | 177; 113 |
| | 60,000 | 1,039; 436 | 1,236; 672 | 1,060; 580 | 545; 341 |

With AVX2, the unfiltered search of 90,000 rows took 386, 389 and 564 µs in the same runs. At a load of 45, it took 533 and 542 before, and 262 and 253 after. One table that
stays in L3 gains less: before the last change below, it fell from 250 to 169, or with AVX2, from 218 to 186.

Three real nodes ran `peak` with 500,000 rows and 12 tenants, which scans about 80,000 rows per query, at 900 queries/s. Both builds ran at once on three cores.
Server CPU per query was 1,341, 1,339 and 1,260 µs before, and 1,002, 1,174 and 976 after, the second while it was profiled. Recall was 0.999 for both. **`peak` was not run at full size.**

| By itself, at 90,000 rows | Without; with |
|---|---|
| Touching the pages, without packing | 522, 549, 518, 477; 449, 486, 439, 435 |
| Packing | 449, 486, 439, 435; 335, 327, 375, 371 |
| Prefetches into L2, the kernel, no routing and touching the pages, together | 675; 371 |
| Separate loops, and packed tails | 251, 291, 274; 270, 278, 279. In L3 with AVX2: 222, 227; 179, 194 |
| Codes in steps of 64, best rows first | 259, 263; 262, 253. With a filter of 50%: 379; 327. At 5,000 rows: 50, 45; 38, 34 |

## What stands in the way

A search of 90,000 rows takes 2.9 ns per row at a load of 45, against 1.2 for reading its sketches. The sketches themselves are at that limit. This profile precedes the steps of 64 codes.

| Share | % | Cause |
|---|---|---|
| Sketches | 42 | Memory bandwidth |
| 395 codes | 18 | A TLB miss for almost each. Their blocks would have to be in huge pages. |
| Lists of batches, and candidates | 15 | The header of each cell is read twice, and is a TLB miss. |
| Centroids | 7 | A TLB miss for each |
| 62 lookups of rows | 6 | Chains of cache misses. They are a fifth of a search of 5,000 rows. |

On the real nodes, the headers and centroids cost as much as the sketches. The packed copy could hold them too, which needs a revision number for each cell. I estimate a quarter of a search for that.

**One pass for several queries was not built.** Queries of the busiest tenants already follow each other within L3's capacity, where the sketches take 70 of 180 µs. Sharing could lower
that to the arithmetic's 40, and only for the later queries of a batch, which is under 10% of a node.

**Tables of 500 rows did not gain.** Their time is in the lookups and originals of the results.
