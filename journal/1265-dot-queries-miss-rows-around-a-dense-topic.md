# 1265: With the dot metric, queries of a dense subtopic miss older rows (fixed in journal 1400)

**Found by** the independent test of the recall fixes. Eight dense subtopics of 1,100 items are upserted into 130,000, and the 150 best
items of each are deleted. With the fix of journal 1260, one subtopic still had a recall of 0.77 at k = 10, and 0.90 with another seed.
At k = 1 it had 0.48. The missed rows belong to the sparse topic around it.

**Likely cause.** The products of the sparse topic vary more, so its best rows are results although the rows with edges to them rank
behind the dense subtopic, which fills the beam. The anchors of journal 1182 cover only the rows of one edge check.

**Failed attempt.** After its expansion, a dot query ran a second search of 16 nodes, restricted to those with over 1.5 times the median
cosine distance of the beam. If its best node, advanced by the spread of that search, was within the first beam, it widened to at least
128 nodes and passed them to the first search.

| Seed | Runs | Lowest recall of a subtopic at k = 10 | At k = 1 |
|---|---|---|---|
| 2 | 4 | 0.954 to 0.973 | 0.76, 0.91 and 0.94; 1.0 in a run in which half of all queries scanned |
| 3 | 1 | 1.0 | 0.99 |
| 5 | 2 | 0.96 and 1.0 | 1.0 |

The index's tests passed, but the script failed two of the four runs with seed 2. Ordinary dot queries took 1.4 to 2 times the CPU, in one
measurement of a debug build on a loaded machine. The change was not merged.

**Leads.** The remaining misses were not diagnosed. A query could scan instead of widening the second search, but that needs a stricter
condition: ordinary clusters probably also have rows beyond 1.5 times the median.
