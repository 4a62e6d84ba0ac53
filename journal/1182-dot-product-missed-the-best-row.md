# 1182: With the dot metric, queries missed the best item of a new subtopic

**Found by** the independent test of clients. Four dense subtopics of 1,300 items are upserted into 130,000. In one of them,
recall was 0.30 to 0.56 at k = 1 and 0.91 to 0.94 at k = 10. Most misses were one item.

**Cause.** Edges follow Euclidean distances, and so did the searches of the edge check. The greatest products are at the border
of a cluster. A search for such a row's position reached it, but the other results of a query had no edge to it.

**Fix.** With the dot metric, the edge check also uses each row as a query, and compares the results with a scan of the checked rows.
The best missed row gets an anchor from a result.

**Cost.** With the dot metric, an edge check runs twice as many searches and scans, and reads the rows' vectors.

**Test.** `dot_product_finds_the_best_row_of_a_new_topic_after_its_screening` had 0.93 without the fix. The script passed four of four runs with it.

**Not covered.** An imported dense topic of 1,400 in 135,600 items had about 0.93 at k = 10 in some runs, also with this fix.
Journal 1260 has its cause and fix.
