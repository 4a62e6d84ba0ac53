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
