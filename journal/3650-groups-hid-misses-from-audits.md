# 3650: Groups hid the graph's misses from the audits

**Found by** an independent test of the recall fixes. With 505,000 items and a duplicate of each query, the recall of the group ids was 0.94 for 10 groups of 3, and 0.75 for 3 groups of 10.

**Cause.** The router named `limit` times `group_size` as the least number of kept hits ([3600](3600-a-miss-is-a-share-of-the-final-result.md)). One missed hit can lose a whole group.

**Fix.** That number is `limit`. The test's script now has 1.000 for both shapes.

**Cost.** A class that passed wrongly now scans. These are milliseconds of the node's CPU for a whole HTTP request, with 505,000 x 128-d and 10 groups of 3.
They are means of queries 1,001 to 2,000, from one run of each optimized debug build on three busy cores.

| Query | Before | After |
|---|---|---|
| Plain, k = 10 | 1.0 | 1.0 |
| Groups, no duplicate | 1.7 | 1.7 |
| Groups, each with a duplicate | 1.4 | 3.4 |

**Test.** `test_recall_holds_for_groups` has 0.83 on one shard and 0.93 on eight without the fix.
