# 1620: The files, the conversion and the purge of cells

**Problem.** Journal 1402's steps 3 and 4: an index with cells must be saved, loaded without a rebuild, reached from the indexes of earlier releases, and purged.

## Purge

The plan was to rebuild each cell that has had a removal. Reading the code showed that this is not enough:

- A centroid includes rows that have left the cell: its outliers, and strays that another cell took. Their removal is counted elsewhere.
- A cell that succeeds a full one shares its centroid.
- The frame is a componentwise median. If most rows are copies of one vector, it is that vector, bit for bit.

| Option | Cost per row | Verdict |
|---|---|---|
| Track each centroid's contributors | Less only if few cells change. At the deployment's write rate, 94% lose a row within one purge of 7 minutes (computed). | It cannot change the frame, which all cells share. |
| Migrate to a new table | 8 to 66 µs, and 150 to 950 with a graph (journal 1401) | It renumbers the slots, and so loses the graph. |
| Re-encode inside the purge's save | As the next | The save's rows lack later appends, and log trimming would wait for it. |
| **A replacement inside `CellIndex`** | **3.9 to 4.9 µs at 768-d** (3 M rows, three runs, thread CPU) | Chosen. |

A replacement keeps each cell's members together, so nothing is routed. It computes a frame, centroids, radii and codes from live originals, while
appends and removals go to both versions, and then swaps them. A test changes the vector of a removed row, and finds the files equal byte for byte after a replacement, and
different without one. The unit is the tenant, and the flag "has lost a row" is not saved, so the first purge after a restart rewrites all tenants.

The replica asks for its purged snapshot only once the indexes are done (`get_purgeable_index`). Otherwise it would save one at every check until then.

What remains of a deleted row is its influence on which rows share a cell, like that on a graph's edges, and on the center of a graph's int8 codes. Changing that center
means a new graph. So it is kept if a sample of the live rows finds it within 20% of their own median's spread, and otherwise the table migrates. Release 0.3.0 always kept it.

## Files

Format 7 is format 6 followed by the root of the cells, so the slots and graphs keep one reader, and a conversion rewrites none of their files.

Cells are captured at the log position, and slot states are copied later. A migration copies live rows in between, so a loaded table can lack rows in its cells without any damage. A load
therefore compares two counts, and appends what is missing. The same code repairs an unreadable file.

| A load used to | It now |
|---|---|
| Copy every block | Uses the mapped files, and maintenance copies them, for 0.16 to 0.87 s of CPU per 3 M rows at 768-d |
| Check two scales and two biases of each row, which reads the line of its code | Reads only the lines of slots. The files have checksums, and the test of damaged bytes still finds no panic. |
| Call a function for each row's liveness | Tests the table's bitmap |
| Set the locations and routing codes on one thread | Does so in parallel, and finds a repeated slot by counting |

I did not measure the old load, or these changes separately. Three runs on 4 cores of a loaded 32-core virtual machine, with the files in memory:

| Load of 3 M rows | Time |
|---|---|
| The index alone, 768-d, 32 tenants, without checksums (`measure_cells`) | 86 to 95 ms |
| A whole shard, 128-d, one tenant whose rows await routing (`measure_shard`: `insert save`, then `restore`) | 213 to 271 ms |

In the second, cells take 4% of the profile, the slots 8%, the checksums 4%, and the id map 30%. From a disk, the limit is the index's 0.8 GB at 768-d, against 3 GB in 0.3.0.

## Conversion

A table under 100,000 rows migrates. A larger one gains cells in place, on one thread, and answers from its graph until they are complete. A save has the partial
cells, and a load continues, so a kill loses only the work since the last snapshot.

Three real nodes were upgraded from 0.3.0 one at a time, on 4 cores, with collections of 150,000 and 30,000 rows at 128-d and one client that sent a query every 4 ms after the last.
One node was killed about a tenth into its conversion, and then got the queries. None failed. Larger tables and a loaded cluster are not measured.

| Phase | Queries | p99, ms | Maximum, ms | Recall |
|---|---|---|---|---|
| The rolling restart | 304 | 20.5 | 30 | 0.990 |
| The conversion, with the kill | 1,530 | 7.4 | 10 | 0.995 |
| Afterwards | 586 | 7.8 | 10 | 0.999 |

An earlier run, whose kill came after the conversion, had no failure in 8,354 queries either, and a maximum of 34 ms.

## Events

Journal 1402 lists them. `tests/cell_files.rs` has writes and a migration during a save, the loss of each file, loads during both kinds of conversion, and purges under writes.
The store's tests add restarts during a conversion and a purge, and the deliberate bug `SaveOtherTableCells`.

**A mistake.** The first `run_purge` reported a finished purge as work, so a caller that loops until idle never ended.
