# 554: With dot, 200 new long vectors lowered recall to 0.37

**Found by** the independent test of search, on 200,000 unit vectors and 200 later ones of norm 2.

**Cause.** Edges are Euclidean, so a long vector has few incoming ones, although it is a result of distant
queries. Searches stopped scanning a row when it was linked, before any measurement had seen it. The later checks
use new rows as queries, so they would not have measured ordinary queries either.

**Fix.** A linked row is scanned until a measurement covers it (journal 555). With dot, only a calibration covers
a row whose norm exceeds all but 256 of the last calibration. The maximum would not do as that limit, because one
old outlier would hide all new rows. Such rows start a calibration at 0.5% of the table, and at least 1,000.
For an index of an earlier release, a load takes as many of the newest rows as there were changes since its calibration.

**Cost.** Searches scan those rows. A table whose norms keep growing is calibrated after each 0.5% of writes.

**Test.** `dot_product_finds_new_rows_with_a_greater_norm`. With 40,000 rows, it had 0.52 without the fix.
