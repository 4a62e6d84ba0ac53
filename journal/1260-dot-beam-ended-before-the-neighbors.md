# 1260: With the dot metric, the beam ended before the neighbors of the best rows

**Found by** the independent test of clients. Queries of a dense topic of 1% of the items had a recall of 0.07 to 0.55 at k = 1
after upserts, and 0.93 at k = 10 after an import. The anchors of journal 1182 did not help after an import. After upserts of
16 topics, one still had 0.947 at k = 10 in a test in one process.

**Cause.** A search finds a row only by expanding a node with an edge to it. Edges follow Euclidean distances, but in a dense topic the
order by dot product mostly follows the norm, so the neighbors of the best rows rank far behind them. The most missed row had six incoming
edges, from ranks 102 to 556, and the beam had about 70 nodes. The topic's queries share their best rows, so they all missed it.
The calibrated margins hold for a mean over topics, and no signal of a search measured this gap.

**Fix.** For ten of its results, a dot search computes the distances that they would have with the norms of their neighbors,
and expands the beam to the upper quartile of those. This depends on neither the calibration nor the way the rows were linked, so it
also applies to saved graphs. It did not widen the beams for vectors of equal norms.

The quartile was chosen on 80 other topics, with the calibrated margins scaled by 0.3. The lowest mean of a topic at k = 1 to 30 was
0.20 without the rule, 0.944 with the median, 0.97 with the quartile, and 0.99 with the 90th percentile, whose beams were 1.8 times as wide.

**Cost.** Dot queries took up to 2.2 times as long, with 130,000 rows on a loaded machine: 112 to 154 µs instead of 53 to 78 µs in a
dense topic. Each reads the norms of up to 320 neighbors, also if they are equal. Other metrics are unchanged.

**Test.** `best_row_of_a_dense_topic_is_found_through_a_neighbor_with_a_lower_norm` fails without the fix. Both of the tester's scripts passed
five of five runs, three of them without the anchors. The imported topics had at least 0.997.

**Lead.** With the scaled margins, one of 40 very dense topics of 4,000 rows still had 0.49 at k = 1. Its best row belonged to the surrounding
topic, and nearly all of that row's neighbors ranked behind the whole dense one. With default settings, those queries scanned.
Eight runs on a node, with twelve dense topics each, showed no failure.
