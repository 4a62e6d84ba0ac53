# Posting lists: tantivy or our own

Keyword search needs an inverted index on a shard with 9,000 tenants of very unequal size, under continuous replacement.
Each applied batch must be visible at once, and scores may depend only on the tenant's live rows.

## Measurement

`experiments/tantivy-postings` and `raftvec-sparse`'s example `measure` share one seeded workload: 200,000 synthetic passages of
20 to 100 Zipf-distributed words, tenants of Zipf-distributed size, the replacement of a fifth of the rows, and 2,000 queries of
six words from a passage. tantivy 0.27 has one index in memory, with the tenant as a prefix of each term, and a
`Bm25StatisticsProvider` that counts live postings. I wrote our lists while tantivy compiled, and decided after these runs.

The figures are CPU time of all threads, in three alternating runs on two cores of an AMD EPYC that other builds kept busy.

| | Ours, 9,000 tenants | tantivy | Ours, one tenant | tantivy |
|---|---|---|---|---|
| Insert a row, µs (tantivy: one commit in all) | 17, 15, 18 | 212, 155, 155 | 16, 16, 23 | 41, 43, 54 |
| Replace a row, visible after each 100, µs | 26, 22, 28 | 595, 623, 730 | 18, 19, 27 | 277, 245, 338 |
| Replace a row, visible after each, µs | Not measured | 11,905, 9,225, 8,340 | Not measured | 5,198, 4,963, 6,094 |
| Exact statistics and top 10, µs | 32, 32, 45 | 110, 68, 69 | 359, 389, 445 | 488, 507, 513 |
| Of that, statistics, µs | 18, 16, 21 | | 133, 149, 188 | |
| Size, MB | 192 | 109 to 110 | 128 | 33 |

tantivy's writes include splitting at white space. Ours exclude embedding, which takes 36 to 66 µs with stemming and
belongs to the router. The programs' results were not compared with each other, since tantivy rounds document lengths.
Real text, a million rows, filters and Qdrant were not measured.

I expected exact statistics to be tantivy's weak point. They were not: its queries took 64 to 103 µs and 436 to 450 µs with its own statistics.

## Decision

Our own lists.

- A write becomes visible in tantivy through a commit, which costs 5 to 12 ms even in memory. A shard publishes a view after every batch.
- Its postings hold integer frequencies, and its `k` and `b` are constants. Sparse vectors have arbitrary floats.
- Its lengths are rounded to one byte, so its scores are not those of brute force.

The cost is 1.7 to 3.8 times tantivy's size. I did not measure its bit packing by itself: it could save at most 2 of a posting's 6
bytes, because the other 4 are the value. BM25 vectors have few distinct values, so a dictionary of values for each segment is the first thing to try.

## Design

- Each tenant has immutable segments of up to 16,384 rows and 2^20 postings, and a copy-on-write bitmap of dead rows for each. An insertion is a small
  segment, so there is no second representation for recent rows. A clone of the index is a view.
- A segment is merged with its successors when they have three times its postings, and rewritten when over a fifth is dead. This happens in the write.
  The longest batch of 100 rows took 26 to 39 ms of wall time.
- Document frequencies are counted for each query, so a removal needs no vector. A list with at least one in 32 rows has a bitmap, and is counted by words.
- A search is MaxScore with a segment as its window. Pruning adds in another order than the score's definition, so it has a margin, and the survivors are scored again.
- A term is found through a sample of every 32nd term. By itself, with one tenant, that cut statistics from 260, 371, 198 to 199, 127, 129 µs, and
  the whole query from 579, 933, 462 to 495, 314, 384 µs.
- A save packs new segments of all tenants into files of 8 MiB. With 9,000 tenants, the first wrote 148 MB in 0.53 to 0.56 s. After replacing 1% of the rows, the next wrote
  5.6 MB and a root of 225 kB in 51 to 64 ms. The root is always written whole. A load from memory, with all validation, took 0.33 to 0.38 s on one thread,
  a ninth of the time for inserting the rows. It copies the arrays and recomputes bitmaps and bounds.

## Tests

Seeded tests compare results, scores and statistics with brute force for equality, including ties, negative values, old views and reloaded indexes.
Of eight deliberate bugs, they first missed two: no rounding margin, and a purge cursor that skips rows. Both are caught now.
