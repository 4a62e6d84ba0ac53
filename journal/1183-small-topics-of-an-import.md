# 1183: Small distant topics of a shuffled import have a recall as low as 0.75 (fixed in journal 1400)

**Found by** a comparison of the manual with the system. The index's page promises recall for a rare topic of any size, while the
guarantees exclude topics that are too small for the samples. Twelve topics of 15, 50 and 150 items were added to 150,000, with two
seeds and k = 1, 10, 30 and 100. If they were upserted, or imported last, every mean was at least 0.98. In a shuffled import, those of
150 items had at least 0.999, but distant ones of 15 and 50 had as little as 0.75 and 0.88 at k = 10.

**Likely cause.** Their rows are linked far apart in time, and attach to different nodes of other topics. The edge check after an import
compares a sample of 8,192 rows, which has too few of them.

**Failed attempt.** The calibration after a load also checked the up to 8,192 rows with the longest edges against each other. Those
topics then had at least 0.97. But the calibration chose lower margins, and other small topics fell from about 0.999 to as little
as 0.947, and to 0.933 in a test in one process. The change was dropped.
