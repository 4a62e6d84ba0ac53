# 1801: Index jobs that ignored the memory limit, or waited for each other

A tester found these in the new index (journals 1600 and 1620) by reading its maintenance code.

| Find | Cause | Fix | Rejected |
|---|---|---|---|
| Queries alone aborted a full node, after 8,608 of them. | They repaid a graph, whose records were allocated without a check. A graph is 4.6 times the cells at 768-d, and no write is there to be refused. | A build reserves its records and nodes as derived data, like a payload index. Without the memory, the cells go on answering. | Charging writes for a graph that may never be built would cost small nodes most of their capacity. |
| By reading: a purge's second copy of the cells was unchecked too. | The same | It reserves the copy, and may use a quarter of the headroom. | Replacing cell by cell would keep centroids that deleted rows have shaped. |
| A purge never ended, and an upgraded tenant never got cells. | A sweep of a graph is spread over the following writes, and a migration waits for the sweep. An idle tenant has no following writes. | A sweep loses its pacing once a migration is awaited. | Cancelling the sweep: the migration would then wait for the rows that it holds. |
| A deleted vector stayed in the root file as the center of a table without records. | The purge kept any center that suits the live rows, to save the graph. | Only a table with records keeps it. | No center at all: a later graph of rows with a large offset needs one. |

A full node can now delay a purge until it has room for the copy, which the purge's status shows. A table with a graph can still keep a center
that equals a deleted vector, if most of its 64 samples were copies of that vector, and the live rows surround it.

A migration also holds two tables, as it did in 0.3.0, and still relies on the headroom.

## Cells return to the heap

The same tester wrote two collections alternately and deleted one. The node's usage fell from 204 to 169 MiB with the cells' arena of huge pages
(journal 1621), and from 198 to 115 without it; one run each. A full node whose vectors are on disk would therefore still refuse writes after a delete.

| Option | Why not |
|---|---|
| Return the pages of free ranges with `MADV_DONTNEED` | It splits the huge pages, the kernel may fill them again, and `RLIMIT_DATA` still counts them. |
| Count free ranges as available | Only cells can use them, so payloads could exceed the limit. |
| An arena for each table | Most tables are far smaller than a huge page. It could suit those above 50,000 rows, and was not tried. |

The arena saved 8 to 16% of a search, which is a third to a half of a node's CPU in `peak`. That is under 10% of the node, so it moved to
`experiments/cell-arena`.
