# 3608: What the recall fixes cost

Times are µs of thread CPU in optimized builds with debug assertions, on three cores of a busy 32-core virtual machine. They exclude the request path. Trust the ratios.

## The cells' bounds ([3603](3603-sketches-underestimated-the-last-components.md), [3606](3606-similar-queries-missed-the-same-row.md))

A temporary test searched the embeddings of `recall_holds_for_concatenated_embeddings_and_queries_of_one_part` at k = 10, three times with 200 queries. These are medians, before and after.

| Rows | 128-d | 768-d | 896-d | 3,840-d |
|---|---|---|---|---|
| 150 | 9; 9 | 17; 18 | | |
| 2,000 | 18; 21 | 30; 39 | | |
| 20,000 | 54; 66 | 97; 137 | 115; 318 | 350; 1,531 |
| 100,000 | 246; 296 | 420; 529 | | |

At 128 and 768 dimensions, all of that is the wider bound. At 896 and 3,840, that bound alone took 137 and 373, and the rest is the rotation's term.
At 20,000 rows, a search reads 19 originals instead of 16 at 128 dimensions, and 25 instead of 20 at 768.

## The audits ([3600](3600-a-miss-is-a-share-of-the-final-result.md), [3604](3604-audits-sampled-the-start-of-each-burst.md), [3605](3605-unverified-classes-were-trusted.md))

`recall_suite --deployment-mix --phases fresh --kinds ordinary --indexes both,cells --seed 1001 --query-thread-count 1`, for one of 16 shards. Both builds ran at once, one time each.
The figures include all fixes. I did not time the audits' three changes separately.

| Before; after | `shard`, 510,000 x 128-d | The same | `shard_768`, 200,000 x 768-d |
|---|---|---|---|
| Queries of each request, on a new table | 1,000 | 5,000 | 1,000 |
| The mix, in the query | 259; 397 | 206; 268 | 333; 417 |
| Its deferred audits | 27; 405 | 41; 135 | 29; 323 |
| Its p99 | 1,578; 2,417 | 1,079; 2,489 | 2,034; 2,591 |
| Unfiltered queries that scanned | 0; 16% | 0; 3% | 0; 10% |
| Lowest recall | 0.987; 0.988 | 0.988; 0.986 | 0.990; 0.992 |
| A scan of the cells, unfiltered | 1,288; 1,395 | | 787; 1,086 |

**Most of the cost comes once,** with a table's first queries: about 160 unfiltered queries scanned in both runs at 128 dimensions, and the audits ran up their debt.
The difference of those runs gives about 240 before and 300 after for queries 1,001 to 5,000, with audits. I did not measure a longer run, or a table of 3 M rows.

A query that now scans, because its class [used to pass wrongly](3602-reranking-hid-misses-from-audits.md) or its [threshold leaves no hit](3601-threshold-hid-misses-from-audits.md), pays the last line besides its beam.

## What would lower it

- A class could inherit the verdict of its neighbors in distance, or its first queries could scan in the background. Both trust a class without its own evidence.
- A rotation that mixes every length would remove the term at 896 and 3,840 dimensions.
