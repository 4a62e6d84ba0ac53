# 3607: Each shard underestimated what its misses cost the merged result

**Found by** an independent test of the index, on 0.4.0. A tenant on 16 shards kept a recall of 0.90 at k = 10, while every shard's audits passed.

**Cause.** A shard divided its misses by `effective_k`, 2 here. A duplicate is in one shard of 16 and is always in the merged result, so it must count as 16 / 10.
At k = 1 it must count as 16: a graph that missed half of all results would pass.

**Fix.** The router sends the number of shards and the merged k. A missed row counts as shards / k, times the probability that the merge keeps it ([3600](3600-a-miss-is-a-share-of-the-final-result.md)).

| That probability | Result |
|---|---|
| From the rank alone, which is binomial | 0.48 for a shard's best row. That is right for ordinary misses, and half of the truth for duplicates. |
| 1 for the best row | It doubles the count of ordinary misses, which would raise the margins of every large tenant. |
| From the row's lead, with an exponential tail fitted to the shard's other results | 1.5 times the truth, since the scale comes from four scores. With a factor on the scale, the second row had a third of the truth. |
| **The same, with a variance for that estimate** | Within 1% for duplicates, and 0.95 to 1.5 times the truth for ordinary rows, in the test below |

At k = 1 there is no other result, so the probability is 1, and such a class scans unless its graph misses under 4% / shards.

A weight above 1 would overflow the deficit's range, and readmit a failing class by chance. Each step is therefore divided by it, and a verdict takes as many more audits.

**Tests.** `mean_over_the_shards_covers_the_loss_of_the_merged_result` compares the estimate with simulated merges. `test_recall_holds_for_the_hits_that_the_caller_receives`
has 0.895 for plain queries on eight shards with 0.4.0, and 1.0 now.
