# 555: A third of a new topic's items were not found by their own vectors

**Found by** the independent test of search, on about one replica in three, after 900 upserts with another offset.

**Cause.** A row's candidates come from one search. Rows of a distant topic that do not see each other, as in
concurrent batches, start separate components, and each later row joins one. Nothing checked that, and searches
stopped scanning a row when it was linked.

**Fix.** A linked row is scanned until a screening or a calibration covers it, also across a restart. A screening
now starts at 1,000 rows. It first compares each row's search with a scan of the other new rows, and adds the
missing edges. The signals alone would not notice a topic that resembles the others.

The scans are bounded:

- Screenings have their own job, which is never paced. Otherwise a paced calibration would let 5% of the table
  accumulate, and slower queries would lengthen its pauses.
- A screening checks at most 8,192 rows and covers all that waited, so it keeps up with any rate of writes.
- In one test, 100 hard rows made a screening raise the expected beam from 19 to 6,157 nodes. With screenings of
  1,000 rows, that could make a table of millions scan until its next calibration. Up to 0.5% of a table's rows are
  therefore scanned instead.

**Cost.** Each graph search also scans up to about 1,000 rows, and more while writes outpace a screening. Each
written row takes one more narrow search, on one thread per tenant.

**Tests.** `new_topic_that_was_linked_in_two_components_is_found_before_and_after_its_screening` builds the race's
result by removing edges, and had 0.67 without the fix. `scanned_rows_stay_few_under_churn_while_a_calibration_is_paused`
and `deferred_rows_are_limited_and_scanned_until_a_calibration_that_started_later` check the bounds.
