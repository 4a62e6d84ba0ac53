# 550: Tied rows exhausted a calibration's memory

**Found by** the independent test of search. 300,000 items with one vector, or 1,000 queries with a zero
vector, aborted every node that had a limit of 2 GiB. The items did so again after each restart.

**Cause.** A measurement holds one collector for each of up to 1,000 probes, and a collector keeps every row
whose bounds overlap those of the k-th. That is probes × tied rows × 16 bytes.

**Fix.** A probe keeps 480 + 2 k candidates, and at most half as many more between truncations. If it dropped
any, a found row counts by its exact score, so the probe is still measured. Queries keep all candidates, but
a graph search that ends with more than that limit scans, because no measurement covers it.

**First attempt.** The limit alone bounded memory but not time: with 20,000 rows, the test ran for over three
minutes. Each probe's search expanded up to 16,384 tied copies, in quadratic time. A search now ends, and
scans, once 512 entries tie with its last possible result. The test then took 6 s of CPU.

**Cost.** A query whose results tie with about 500 rows or more scans.

**Tests.** `probes_keep_a_bounded_number_of_equal_rows` and
`sampled_queries_that_tie_with_all_rows_keep_a_bounded_number`. Without the fix, one probe reranked 19,999 and
6,666 rows.
