# 1400: Searches scan isolated rows, and dot tenants whose norms vary

**Problem.** Two inputs broke the recall promise: small distant topics of a shuffled import (journal 1183), and dot queries beside
a dense subtopic (1265). Cells will replace the graph for both (1402), so the fixes had only to be safe.

**Distant topics.** Journal 1183 repaired the edges of the rows with the longest ones. Its calibration then measured the repaired graph
and lowered the margins, which hurt other topics.

| Option | Result |
|---|---|
| Repair after the probes, so that the margins stay | Not built. The next calibration would measure the repaired graph, and so only postpone that failure. |
| Repair, and never lower a margin | Not built. Margins are functions of three signals, and one hard period would raise a table's cost forever. |
| **Scan the same rows** | It changes no edge and no margin, so no query's recall can fall. |

A calibration first reads the mean squared edge length of every row. Rows above 1.25 times the median are *isolated*, up to 1/32 of the
rows and 4,096. I chose those constants by estimate and did not tune them. A screening adds its rows above the same length. That closes a second
form of the bug, which the test found: an import between two calibrations had 0.82.

**That limit was a hole.** An independent test added a sparse topic with 4% of the rows, which took all 4,096 entries, and a small topic had 0.81. A sparse
topic with most of the rows also raised the median above the small topics' lengths. I dumped the lengths of 46,000 to 60,000 rows to choose a rule:

| Reference for a row's length | Result |
|---|---|
| The median, without a limit from 1.25 | 5% of text and 8% of `shard` are above it, which is too dear for a large table. |
| The median, without a limit from 1.5 | 0.13% of text and 0.15% of `shard`, but 31% of `topic_sums`. Over 95% of the small topics' rows are above it, unless the sparse topic has most rows. |
| The shortest neighbor's length | 10 to 77% of ordinary rows are above 1.5. |
| The neighbors' mean, smoothed over 1 to 16 hops | The median row of a small topic has only 1.0 to 1.9, because its neighbors are in its topic. |

So rows above 1.5 have no limit, and the reference is the lower of the table's median and that of the row's region, among up to 64. The limit applies only
between 1.25 and 1.5. On a node, the tester's data then had 1.0 with two seeds, and with 60% of the rows in the sparse topic. Two more tests had 0.93 before.
This remains a heuristic: a topic whose edges are no longer than those around it depends on the calibration alone.

**Dot.** A table scans while the squared norms of its linked rows differ by over 4% of the greatest squared distance from its center.
One odd row suffices, because a variance would hide a small topic. Each calibration measures the range again.

**Files.** Both results follow the root's extension, where 0.3.0 ignores them. After a load without them, searches scan and `/readyz` fails until
one thread has read all edges. With 150,000 rows the node was ready 0.6 to 1.2 s after its start, instead of 0.4 s. Larger tables are unmeasured.

**Verification.** On a node, both scripts had at least 0.999 with seeds 1, 21, 22 and 23. Seed 22 restarted from a snapshot, and seeds 21 and 23
from one of release 0.3.0. The first four tests in `tests/graph_limits.rs` fail with the two limits disabled.
They pass with seeds 1001 to 1003 too, at 0.99 or more.

**Cost** of the first rule. The recall suite's deployment mix on 200,000 rows, in µs of thread CPU per query. The builds alternated with seeds 1001 to 1003, on a busy machine and without LTO.

| Data | Before | After |
|---|---|---|
| `shard`, cosine | 151, 139, 140 | 212, 169, 217 |
| `topic_sums`, cosine | 466, 365, 327 | 523, 420, 435 |
| `matrix_factors`, dot with varied norms | 789, 791, 741 | 866, 946, 786 |

Isolated rows thus add 30 to 110 µs, which should not grow beyond 131,072 rows. That dot data was about as dear as a scan before. Dot data that suited
the graph loses more, in proportion to its rows. An import's CPU did not change measurably: 327 to 355 µs per row before, and 328 to 347 after.

The second rule, in one run on 100,000 rows, raised `shard` from 97 to 112 µs, which is within the noise, and `topic_sums` from 303 to 633. Data whose topics differ that
much in density now costs a fixed share of a scan.
