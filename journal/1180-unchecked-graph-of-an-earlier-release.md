# 1180: A rare topic that release 0.2.0 had linked kept a recall of 0.93 after an upgrade

**Found by** the independent test of clients, and left open by journal 1081. Release 0.2.0 upserts a distant topic of 900
items into 120,000. After the upgrade and its calibration, twelve seeds had 0.933 to 1.000 at k = 10.

**Cause.** Release 0.2.0 checked no edges, so the topic could be in several components (journal 555). Searches used that graph
from the first query on, and the first calibration checked only 8,192 random rows. Two siblings skipped even that: a save
before the end of that calibration recorded the graph as covered, and so did any save before a table's first calibration.

**Fix.** A table has no extension until this release has calibrated it. After a load without one, searches scan until all index
threads have checked every row, in batches of consecutive rows. The calibration waits for that.
The six data directories that were tried again, including the three worst, had at least 0.999 from the first query on.

**Cost.** One narrow search and one scan of 8,192 codes for each row, once per replica. If all replicas scanned at once, a busy
cluster would be overloaded. A node therefore fails `/readyz` meanwhile, and a rolling upgrade takes that much longer.
A restart before the next snapshot repeats the check.

**Tests.** `split_topic_of_an_earlier_release_is_found_from_the_first_query_and_joined` had 0.895 without the fix. It replaces the
test that allowed 5 of 50 rows to remain separate, and allows none.
`split_topic_that_was_saved_before_the_first_calibration_is_joined` and
`graph_check_restarts_after_a_load_and_finishes_on_several_threads` cover the siblings.

The independent test of this fix found that `corrupted_file_is_refused_or_usable_without_a_panic` now scanned instead of traversing the corrupted graph,
since it loads a root without the extension. It now corrupts both kinds of root, 3,000 times each.
