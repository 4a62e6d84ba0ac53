# 552: Graph searches saw zero vectors at cosine 0.5

**Found by** the independent test of search. With 1% of zero vectors and a filter that excludes the query's
topic, recall was 0.76 to 0.85.

**Cause.** Cosine is estimated as a squared distance, which is 1 for a zero vector instead of 2. The correction
is in the record's norm, which the coarse plane lacks. Zero vectors therefore counted as near matches, and the
search stopped.

**Fix.** A query computes the coarse estimate of the table's zero record once, and corrects each record with
exactly that estimate and scale. Another encoding would not have helped the indexes that are already saved.

A sibling: a zero vector as a probe or a sampled query has a recall of 1 with cosine and dot, which hid the
misses of the other probes. Measurements now omit such queries.

**Cost.** One more estimate for each cosine query, and two comparisons in each coarse estimate.

**Test.** `zero_vectors_do_not_count_as_near_matches_of_a_filter` had 0.68 without the fix.
