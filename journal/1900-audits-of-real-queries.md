# 1900: A graph is trusted as far as real queries verify it

**Problem.** With a graph, a query that paraphrases a passage in another language had a recall of 0.67 (journal 1803). Rows that the graph lacked, beyond 4,096,
were searched with a stopping rule that testers had broken four times. The last round for rare rows (journal 1870) covered neither, and doubled a query's CPU.

**No per-query rule can fix the first.** A failing query is a language's offset plus some content, and the graph returns rows of that language at ordinary
distances. A query about content that no row has looks the same and gets the same results, which are then right. Only a scan tells them apart. So either all
such queries scan, or a sample does and the others follow its verdict.

## Decision

`audit/` follows a sample of the graph searches with a scan. Per class of queries, a cumulative sum of the misses above 4% decides whether the graph may answer, and
a second integrator raises the margin first. A query scans the sketches of all rows that the graph lacks. The stopping rule and the last round are gone.

| Question | Choice | Rejected, and why |
|---|---|---|
| Where the scan runs | In the query, which gets its results | In the background: a filter cannot outlive its request, and idle-priority audits would stop at the highest load. |
| The sampling rate | A share of the wall time: 1/16 of a core, or 1/3 for a class that is new or has just missed | One query in n: a rate that 3 M rows can afford, about 1 in 500, lets 1,500 queries pass a shift at any load. |
| A new class | Trusted, because the calibration covers it, with urgent audits | Scans until verified: 12 classes x 20 scans x 6 ms take both cores of a returning replica for 0.7 s. |
| Saving the verdicts | No. With the choice above, a returning replica does not scan, and relearns a failure from two audits. | A snapshot is due by writes, so it may predate every query. |
| The class's signal | The distance of the last promised result, in quarter octaves | None: paraphrases in the passage's own language would scan too, and hide the others in the mean. |
| Readmission | After a deficit of 4 is repaid, which takes 100 audits | 2: a class with 7% misses is readmitted by chance for 4% of its audits, and serves 100 times as many queries per audit then. That is a recall of 0.944, by calculation. |
| A probe kind for the calibration: a row moved to another cell | Not built | It fits one more input, and would take the graph from multilingual tenants whose queries never cross languages. |

## A wrong guess

I first deleted the whole supplement of cells, expecting small distant topics to form classes of their own. Two tests fell to 0.87 and 0.91. The topics' queries
shared a class with those of a wide topic, which had verified it, and one that misses ends at no unusual distance. Sampling cannot protect a small part of a class.
The first round of cells does so for every query at a bounded cost, so it stays.

## What remains

- A shift within a verified class misses results until the audits notice it. In a simulation with the costs of 3 M rows and no idle time, a class that starts
  to miss half of its results scans within 5,000 queries, or 1 s, in each of 20 trials.
- Queries that fail among many more that look the same and succeed are covered only in the mean of their class.
- The synthetic calibration stays. It gives the first margins, and serves tables below cluster version 4.
