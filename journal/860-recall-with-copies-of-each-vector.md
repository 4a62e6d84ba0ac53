# 860: Copies of each vector lowered recall

**Found by** the independent test of clients: 0.938 at k = 30, with 80 copies of each vector.

**Cause.** Probes were easier than queries in four ways.

1. A probe excluded its row, but not that row's copies, which were then its nearest rows.
2. A frequent vector filled its share of every sample with one query.
3. A probe serves all values of k, so it expanded more copies than a query with the same beam.
4. A probe counted the unexpanded copies in its beam as found, and a query dropped them.

**Fix.** A probe excludes the copies too, and samples have one copy of a vector. A query expands as many copies
as its beam has distinct nodes, and reranks the unexpanded ones.

**Wrong guess.** I took 1 and 2 for the cause, and the script passed with them. With 80 copies of 500 vectors of one topic, they left
recall at k = 30 at 0.846, and 3 alone raised it to 0.992. With 250 vectors, k = 10 still had 0.898, and 0.993 with 4.

**Not reproduced.** A run with 20% identical vectors and a new topic had 0.941. Five such tables in process had 0.966 to 0.994
at k = 10 without the fix, and 0.973 to 0.995 with 1 to 3. Cause 2 could explain it, but that is not shown.

**Cost.** With 20% identical vectors, beams at k = 10 are 1.2 to 2.5 times as wide. A saved index keeps its margins until its next calibration.

**Tests.** The data of `recall_holds_with_more_copies_of_each_vector_than_k` had 0.890 and 0.842 without the fix.
`copies_of_an_absent_row_are_neither_expected_nor_found` and `samples_have_one_copy_of_a_vector_unless_they_would_be_too_small` failed too.
