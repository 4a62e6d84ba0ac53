# 1922: Assigning rows to the cells of a large table

**Problem.** In a load of the 144-machine deployment, `find_nearest_cell` took 47% of a node whose table had 2.5 M rows: 21% in appends, and 27% in
maintenance. It compared a row with the 3-bit code of every centroid. A row is routed about three times, because each split routes its 384 rows again.

| Option | Result |
|---|---|
| **A split searches only the 512 cells around it,** from 1,024 cells on | Two of the three searches no longer depend on the table's size. |
| **Compare the leading signs first,** and the whole code only within two standard deviations | A third of the bytes and instructions for most centroids. It stays linear. |
| **The kernel of journal 1921** | A third fewer instructions |
| Two levels of centroids | Not built. A row's noise is as large as its topic's center, so by estimate a sixth of the lists must be probed to find 85% of the nearest cells. That is under twice as fast as the signs, and every split would change a list. |
| A matrix product for each batch | Not built. VNNI needs about 2 cycles per pair, and the signs about 1.5. Steady writes have no batches. |
| **From 1,024 cells on, a new row takes a near cell:** the nearest of the 16 centroids with the best signs in their lanes | No second stage, and no list of bounds. A row that is an outlier of that cell still gets the full search. |

I expected the first three to suffice. They only halved the search, because a bound of two standard deviations passes dozens of groups on this data.

## Results

`measure_cells --row-counts 2500000 --total-row-count 2500000 --copy-count 1` imports one table on one thread, in batches of 64. These are µs of CPU per row with AVX2, maintenance
included, from one run each on a 32-core virtual machine at a load of 60 to 100. The first two lines ran together, and so did the last two.

| | All 2.5 M rows | The first 500,000 | The last 500,000 | Cells | Mean squared radius |
|---|---|---|---|---|---|
| Before | 62 | | | | |
| The signs first, the kernel, and neighborhoods | 37 | | | | |
| Only the signs first and the kernel | 44 | 20 | 71 | 9,715 | 0.531 |
| **All four** | 21 | 16 | 24 | 9,927 | 0.533 |

The first two lines are from a profile's samples. With 450,000 rows of `noisy_rare_topics` and a graph, the lowest of 13 means of recall was 0.996.

## Open

- An append still reads the leading signs of every centroid, 16 bytes each at 128 dimensions.
- Outliers are compared in full, so a table in which most rows are outliers does not gain.
- A graph's supplement still reads every whole routing code. The leading signs could select its groups too.
- 768 dimensions and real text were not measured.
