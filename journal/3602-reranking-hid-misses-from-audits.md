# 3602: Prefetches and MMR hid the graph's misses from the audits

**Found by** an independent test of the index, on 0.4.0. The best 5 of 100 candidates had a recall of 0.85, and those of 5 candidates 1.0.

**Cause.** An audit weighed all 100 ranks equally, but the caller keeps the first.

**Fix.** The audit judges the worst prefix from the number of results up to the number of candidates ([3600](3600-a-miss-is-a-share-of-the-final-result.md)).
A shard derives that number for a prefetch from the parts above it. The router sends it for MMR, and also for groups and for several tenants, which had the same mistake by reading.

The worst prefix is taken for each query, which overstates the worst mean. One deficit for each prefix would be exact, but would change the index's file format.

**Cost.** None for a search. A class that used to pass wrongly now scans ([3608](3608-cpu-cost-of-the-recall-fixes.md)).

**Tests.** `test_recall_holds_for_the_hits_that_the_caller_receives` has 0.72 for a prefetch and 0.77 for MMR with 0.4.0, and 1.0 now. On eight shards it has 0.94 and 0.93, and now 0.99.
No test of real processes covers groups or several tenants.
