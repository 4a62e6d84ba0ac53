# 1803: A search without a graph scans every cell

**Problem.** The stopping rule fits a distribution to the best scores of the scanned cells, and stops when that predicts few further results. It passed a
suite of 23 kinds of data, and two prototypes' studies. Two testers then broke it four times in an hour, on inputs for which 0.3.0's graph has a recall of 1.0:

| Input, 40,000 rows | The stopping rule | With a last round for rare rows (journal 1870) |
|---|---|---|
| Ten zero vectors among unit vectors, Euclid | 0.45 | 1.00 |
| A rare subject across four topics | 0.54 to 0.78 | 1.00 |
| Each passage in four languages, k = 3 | 0.54 | 0.73 |
| A query in another language than its passage, k = 1 | 0.24 | 0.47 |

The last two are what a multilingual help center has. In all four, the nearest row is in a cell that looks ordinary, and no scanned cell has a row like it. A
sample of cells cannot predict that, so each further rule only moves the failure.

## Options

| Option | Result |
|---|---|
| A third rule, with a higher threshold | The tester's first idea covered the third input and not the fourth. Not built. |
| List the inputs as known issues | A wrong answer under default settings, and a regression |
| A graph for every table, as in 0.3.0 | It brings back the cost of writes and the backlog, which the cells were built to remove. |
| **Scan all sketches unless a graph has answered** | Recall then depends only on each row's error bound. The cost is linear in the rows. |

The cells still give residual codes, an order that sets the bound early, and the supplement of a graph. The stopping rule remains only for the rows that a graph has
not linked yet, beyond the 4,096 that are scanned. It can miss such a row on these inputs until the row is linked.

Three tests no longer bound the share of the sketches that a search reads. Journal 1871 has the cost.

## Next

The graph's threshold of 100,000 rows was chosen against the cheaper search. A graph now pays earlier, above all at 768 dimensions, so measure that threshold
again. The centroids' routing codes and the first round may no longer repay their cost in a table without a graph.

With a graph, the fourth input still fails: 0.67 at k = 1 on 520,000 rows, where 0.3.0 has 0.42. The supplement's last round is the attempt that did not suffice.
Scanning all cells there too would cost about what the graph saves, so it is a known issue. The calibration could sample such queries, and turn the graph off for them.
