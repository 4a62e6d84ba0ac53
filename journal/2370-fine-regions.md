# 2370: A fine detection finds hundreds of regions

**Problem.** Paraphrases among 100 languages had a recall of 0.47, and the first 50 such queries 0.80 ([2200](2200-regions.md)). A tester also found 0.31 with 50 languages at 96 dimensions.
The detection has 64 groups of cells. A group that mixes a few languages is as wide as they are apart, so it absorbs every other language as if that were one of its topics.

## Options

| Option | Result |
|---|---|
| Scan a table whose groups are mostly separated and near | **It cannot tell languages from topics.** The median separation of the 64 groups is 0.99 for 100 languages in 24,000 rows, and 1.22 and 1.32 for two tables of ordinary topics. |
| More groups of cells | Not built. With 240 rows per language, the cells themselves mix languages. |
| **k-means on the sampled rows, then the same merge** | It found 99 of those 100 languages, and one region in both tables of topics. |

The search is unchanged: it translates the query to each near region, or scans if the cost model prefers that.

Three limits keep the cost from other tables. The fine detection runs only if the first finds one region. Without a result, it waits for changes to half of the rows, or a restart.
Its regions count only if their median squared distance is within 1.4 squared radii. By calculation, the languages have 0.9 and the synthetic topics about 2. That limit was not measured by itself.

## Result

The recall suite ran once for each line, with seeds 2370 and 2371, debug assertions and a load of 90 to 200. The languages had a forced graph, which also keeps the planner from scanning, and 100 paraphrases as 5% of the queries.

| Data | Rows | Recall at k = 1 | At k = 10 | CPU at k = 1, ms |
|---|---|---|---|---|
| `fifty_languages` | 100,000 | 1.000 | 0.999 | 3.1 |
| `hundred_languages` | 60,000 | 1.000 | 1.000 | 5.5 |
| `two_hundred_languages` | 100,000 | 1.000 | 1.000 | 11.9 |

On a real node, the tester's input rose from 0.31 to 1.000. **Its variant with shared topics still fails**, as listed below.

**So every query of such a table costs about 60 µs per language,** or a scan if that is less.

`shard` with 520,000 rows still has no regions, so its queries run the same code: 639 µs for the deployment's mix, and a lowest recall of 0.9885. There was no run of the earlier build beside it.
Its detection took 2.4 s of CPU instead of 0.05, once, which is 1.7% of the import. It repeats after a restart, and the table's other serial jobs wait for it. It was not timed at 768 dimensions.

## What remains

- **50 languages that share 300 topics, in 600,000 rows with default settings,** have 0.905 at k = 1, against 0.93 before, each from about 200 queries: `tests/known_issues/regions_miss_languages_with_shared_topics.py`.
  The cause was not examined. K-means may divide such rows by topic as well as by language, or the first detection may find some regions. The script's control was not run.
- **Several hundred languages** have too few of the 16,384 sampled rows each. The known issue's script now has 500 in 200,000 rows, with 0.68 at k = 1.
  At k = 4, it passed with 400 in 60,000 rows (0.989), and the earlier build with 1,000 in 200,000 (0.951).
- **A table in which the first detection finds some regions** gets no fine one, although one of them may mix many small languages. That was not measured.
- **Subjects of five rows** (0.944). None of these settings is both cheap and beyond the noise of the audits, which the result for 16 cells shows. The sample is another than the failing test's.

| Setting | Today's | 8 wide cells instead of 4 | 16 | 4,096 near rows instead of 2,048 | 1.5 times the margin | Twice |
|---|---|---|---|---|---|---|
| Recall of 200 queries | 0.968 | 0.977 | 0.935 | 0.960 | 0.964 | 0.985 |
| Of which scanned | 55 | 50 | 37 | 51 | 73 | 89 |

19 of 20 of those queries exceed the calibration's threshold for an extreme distance ratio, and none of 10 ordinary ones. An audit class for extreme queries might therefore separate them. It was not tried.
