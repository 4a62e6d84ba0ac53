# 1923: When a table gets a graph, measured again

**Problem.** The sizes of 100,000 and 500,000 rows were chosen against a search that stopped early (journal 1600). A scan now reads every sketch, and is twice as fast (journal 1921).

## Measurements

`measure_cells --graph-threshold`, with 4 copies of a table with a graph and 16 of one without, so that neither stays in the caches. These are µs of CPU from one run on a 32-core
virtual machine. Filters ask for 40 results. The mix has two thirds without a filter.

| | Rows | No filter | 50% | 10% | 2% | Mix | Import per row |
|---|---|---|---|---|---|---|---|
| 128-d, cells | 200,000 | 448 | 656 | 657 | 390 | 487 | 12 |
| With a graph | | 210 | 761 | 266 | 71 | 262 | 180 |
| 768-d, cells | 101,000 | 465 | 706 | 701 | 412 | 512 | 18 |
| With a graph | | 371 | 1,119 | 340 | 133 | 424 | 309 |

**The planner's costs were wrong.** Its formulas give about 84,000 units for the first scan and 13,500 for the beam, a ratio of 6 where the measured one is 2. It therefore kept the graph for the filter of 50%, at which the graph is
slower, and credited a graph with savings that it does not make. A unit is about 12 ns at 128 dimensions and 27 at 768 for beams, records and links, and the cells' costs are now fitted to that. The times above precede that change.

## The deployment's index CPU

This is a model, not a run: 150 M rows of 9,000 Zipf tenants in tables of up to 3.1 M, with 25,000 queries/s and 4,000 writes/s on three replicas. A scan costs 50 µs plus 2.2 ns per row, or 70 plus 4.4 at 768
dimensions. A graph's mix grows from the figures above with the rows to the power 0.17, and an aged one costs twice as much (journal 1600). A replacement costs 270 and 470 µs more with a graph. The figures are cores, without and with a
backfill of 20,000 rows/s.

| A graph from | 50,000 | 100,000 | 200,000 | 300,000 | 500,000 | 1 M | Never |
|---|---|---|---|---|---|---|---|
| 128-d, fresh | 14.4; 21.9 | 14.2; 20.9 | 14.2; 20.2 | 14.4; 20.0 | 15.1; 20.1 | 17.2; 21.5 | 147; 148 |
| 128-d, aged | 25.3; 32.7 | 25.0; 31.8 | 24.8; 30.8 | 24.7; 30.3 | 25.0; 30.0 | 26.5; 30.9 | |
| 768-d, fresh | 25.9; 38.4 | 25.5; 36.8 | 25.6; 35.6 | 26.0; 35.3 | 27.4; 35.8 | 31.7; 38.9 | 293; 294 |
| 768-d, aged | 45.7; 58.3 | 45.3; 56.6 | 44.9; 55.0 | 44.9; 54.2 | 45.5; 53.9 | 48.8; 55.9 | |

**Both sizes stay.** The optimum is flat from 100,000 to 500,000 rows, within 8%. Below 80,000 to 100,000 rows a graph does not even make queries cheaper, and between the sizes, the balance
of savings and links decides with the corrected costs. A lower second size would add graphs of 1 kB per row at 768 dimensions, and links to every bulk load, for under 7%.

The graph's side of the model is extrapolated from one size, and is too low for 3 M rows. That raises all columns but the last alike.
