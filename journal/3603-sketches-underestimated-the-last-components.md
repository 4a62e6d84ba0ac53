# 3603: Sketches underestimated the last components of a vector

**Found by** an independent test of the index, on 0.4.0. Without a graph, 20,000 concatenations of 3,072 and 768 dimensions had a recall of 0.80 to 0.91.

**Cause.** A length n that is no power of two is rotated in two windows of w components, and a sketch has the leading third. The components beyond the first window reach it only through the overlap,
with a share that is too low by (n / w − 1)²: 25% at 768, 56% at 896 and 77% at 3,840. That error is proportional to the true product, and the bound had only noise.

**Fix.** The bound is at least the greatest such error, plus one deviation. A row with more energy in those components also has a greater scale, so that error is the share above times about √(1 − w / n).
No format changes, so stored indexes of every release are right from their first query. At 768 dimensions and k up to 20, the [ordinary bound](3606-similar-queries-missed-the-same-row.md) is already wider.

| Option | Result |
|---|---|
| A term of half the lost share, added to the bound | 0.984 at 1,920 dimensions, and 45% more time at 768 |
| The whole lost share, added | 2.7 times the time at 768, and 8 times at 3,840 |
| Scale the query's last components | Not built. A sketch's bias has the centroid unscaled, so the error would no longer shrink with the query's distance from it. |
| Another rotation | Not built. It removes the cost below, but needs a new format, and this bound for the tables that await conversion. |

**Cost.** A search of 20,000 rows takes 2.8 times as long at 896 dimensions, and 4.4 times at 3,840 ([3608](3608-cpu-cost-of-the-recall-fixes.md)).

**Test.** `recall_holds_for_concatenated_embeddings_and_queries_of_one_part` fails without the term, with 0.92. Its data with 12,000 rows had 0.87 at 1,920 dimensions and 0.83 at 3,840 under the old bound.
With 8,000 rows and the new sketch bound, ten lengths from 384 to 3,840 had 0.99 or more, for 96 and for 6 latent dimensions.
