# 3653: Each tenant underestimated what its misses cost a merged result

**Found by** an independent test of the recall fixes. A query of 16 tenants with graphs had a recall of 0.88 at k = 1, and 0.935 at k = 3.

**Cause.** The router rounded k / tenants up, so a missed best row counted as at most 1 instead of tenants / k.

**Fix.** The router sends `HitSelection.tenant_count` and the undivided number, and the audit divides without rounding. The test's script now has 1.000 and 0.977.

Counting tenants as shards ([3607](3607-shards-underestimated-their-misses.md)) lost. It assumes equal shares, so it would ignore the later rows of a tenant that holds the whole result.

**Cost.** Not timed. At k = 1, a class scans unless its graph misses under 4% / tenants, and a verdict takes tenants / k times as many audits. [3608](3608-cpu-cost-of-the-recall-fixes.md) has the time of a scan.

**Test.** `miss_counts_for_equal_tenants_and_for_one_that_holds_the_whole_result` uses the new field, so it cannot run without the fix. No test of real processes in CI covers several tenants with graphs.
