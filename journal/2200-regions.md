# 2200: A query is translated to the table's other regions

**Problem.** With a graph, a paraphrase of a passage in another language missed that passage. Audits judge a class by its mean, so as 5% of
the queries those kept a recall of 0.78 at k = 4 (journal 1900). That had been shown only with a lowered `--graph-threshold`.
**It also occurs with default settings:** `languages_with_topics` with 600,000 rows had 0.80 at k = 1.

## Cause

A row is a language's offset plus a content. Every typical row of another language is farther than the query's last result by the squared distance of the offsets,
which no margin covers. The one row with the same content is nearer, and no path of near rows leads to it.

Journal 1900 concluded that no per-query rule can fix this, because failing queries look like the others. That is right for *detecting* them. But every query can be
*searched* properly: moved by the difference of the offsets, it is far nearer to that row than to any other, which is the easiest search that a graph has.

## Options

| Option | Result |
|---|---|
| Edges to each row from its nearest row in every other cluster | Not built. Pruning would have to reserve an edge per language of 26, linking would take a beam per language, and existing graphs would lack them. |
| Edges from the misses that audits find | Not built. A miss repairs one passage, and the next query asks for another. |
| Classes by the query's cell, or by the gap after its best hit | Not built. The failing query has the same cells and hits as one whose passage does not exist. |
| Judge a class by its share of failed queries | Not built. It only moves the share that can hide, and a detected class scans. |
| A bound from the cells | No statistic of a cell bounds its rows (journal 1803). |
| **Detect regions, and search each near one with a translated query** | Below. It does not depend on sampling, so it also covers the first query of this kind. |

Times are µs of CPU from the recall suite, on a machine at a load of up to 160. Its kind `translated` is such a paraphrase, with noise of up to 0.6 of the content's norm, after every 19 ordinary queries.

| Width of a translated beam; `languages`, 200,000 rows, a forced graph | None | 16 | **32** | 64 | 128 |
|---|---|---|---|---|---|
| Recall at k = 1 | 0.620 | 0.983 | 1.000 | 1.000 | 1.000 |
| Recall at k = 10 | 0.907 | 0.988 | 0.993 | 0.994 | 0.996 |
| CPU at k = 10 | 1,053 | 1,244 | 1,283 | 1,414 | 1,595 |

## What counts as a region

Centroids are divided into 64 groups by k-means with farthest-first seeds, so that a language of one cell gets a group. The least separated pair is merged until all are separated.
Half of each group's 64 sampled rows give its center, and the other half its extent.

| Rule | Result |
|---|---|
| The centers are 2.5 sums of deviations apart along their line, and their squared distance is 15% of the squared radius. A region is searched if its rows' extent along that line is within the last result's distance. | It found the languages. **But `shard` and `reference` had 3 to 17 regions,** which were popular topics. |
| A region is searched only if the centers' distance is within 1.05 times the last result's | **Wrong guess:** I expected that to exclude those topics. An unfiltered query of 500,000 rows would still have had 0.9 translations in `reference` and 2.6 in `shard`. The rule stays, because it is simpler. |
| **A region's rows must also be 20% farther from a wider region's center than that one's own rows** | A topic lies inside the cloud of all rows, and a language outside. `shard`, `reference` and a variant with 768 dimensions had one region at 100,000 and 500,000 rows, and `shard` at 3.1 M. |
| **A region with under a sixteenth of the other's rows needs 1.3 times both bounds** | `languages_with_topics` had three extra regions of one topic each, at 1.03 to 1.14 times the bounds. The 12 languages of `uneven_languages` have over 1.7. |

The centers are not saved, because a purge would have to remove the share of deleted rows. The root has a flag, and a load detects again if it is set.

## Result

These are from seeds 2200 to 2203, which no tuning used, except that the three extra regions of seed 2200 led to the last rule.

| Data | Recall of paraphrases at k = 1, before | After | CPU at k = 1, before | After |
|---|---|---|---|---|
| `languages_with_topics`, 600,000 rows, default settings, before the last rule. Two runs of each, alternately. | 0.803, 0.810 | 1.000, 1.000 | 234, 233 | 531, 523 |
| The same with the final code and another seed | | 1.000, and 0.997 right after a load | | 419 |
| `uneven_languages`, 100,000 rows, a forced graph; 85% scanned | | 1.000, and 0.9995 at k = 10 with 21% scanned | | 1,055 |
| `forty_languages`, likewise; 1% scanned | | 1.000 | | 2,252 |

On a real node, the script of the known issue with four languages rose from 0.78 to 0.996. The two tests of paraphrases miss 48 and 52 of 60 without the translation.

The first line's times are those of ordinary queries. **So a table with near regions pays about 50 µs per region for every query,** which can double its cost. A scan of that table takes about 3,000.
Tables of up to 60 wide, separate topics pay that too.

A table with one region runs the same searches as before. The deployment's mix on `shard` with 600,000 rows took 609, 462 and 395 without the step and 499, 407 and 400 with it, alternately in one process while
its audits settled. A detection took 20 to 52 ms at 128 dimensions and 50 to 300 at 768. At 500,000 rows that is 5 µs per change, against over 200 for linking.

## What remains

| Input | Recall of a minority |
|---|---|
| 100 languages of equal size, which are one cloud to 64 groups: `hundred_languages`, 60,000 rows | 0.47 at k = 1, and 0.78 at k = 4 in `tests/known_issues/audits_miss_minority_queries.py` |
| The first 50 paraphrases after ordinary queries, in 100 languages (an expected failure in `src/tests/regions.rs`) | 0.80 |
| 300 and 1,000 languages, with fewer rows each than a cell | 0.85, and 0.94 to 0.97 |
| Subjects of five rows across the topics (journal 2340) | 0.944, unchanged |

Two attempts at those failed:

- **The first rule above** found 25 regions in 100 languages, and a limit of 16 translations made their queries scan, with a recall of 1.0. It cannot tell them from the default data's topics, and found none in 300.
- **A probe that moves a row to a random other cell,** after whose failure the table would scan. Of 400 probes with a beam of 200 on 60,000 rows, the graph missed the moved row in 174 for 100 languages, 16 for `shard`,
  2 for `reference` and none for `topic_sums`. But it missed 0 and 1 for 300 and 1,000 languages, whose cells mix languages. A false alarm would make every query of a large tenant scan, and I had no measurement on real text. It was not landed.

No real multilingual embeddings were measured.
