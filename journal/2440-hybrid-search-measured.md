# 2440: Hybrid search on real text

**Problem.** [Journal 1720](1720-sparse-vectors-in-item-rows.md) measured neither the gain in search quality nor a node's time to serve. All figures here are of 33ebefbb with thin LTO,
on a 32-core virtual machine at a load of 100 to 330. No product code changed.

## The example

[Its README](../examples/support_search/README.md) has the figures. With 12 passages for each tenant, any search has nearly all of them in its top 10. So a template adds 120 error articles to each,
which also serve as distractors for the questions. The example thus stays without a download of data, but is synthetic. It was run once, with the default RRF and no tuning.

**Fusion is not free.** It finds every error code, but ranks a question's answer first less often than dense search does: under RRF, a passage that both lists rank fairly high can pass the first hit of one.
Weights and DBSF were not tried, since 24 questions cannot select a parameter.

The brute-force fusion computes dot products, IDF and ranks in Python. It takes the terms and their weights from the server, so it does not check the tokenizer.

## Time to serve with a text field

The passages are 121,268 distinct runs of up to 70 words from the manual pages of a Debian installation. Each item has one in its payload, and a synthetic 128-d vector. 363,804 items, with each passage three times, were
the most that fitted in 4 GB of disk. **The gate's million were not measured.**

Two clusters of three nodes, with one shard each, shared four cores. Only one had the sparse field. After the last snapshot, and without traffic, a node was killed and started again, in three alternating pairs.
The clock stopped when its replica had answered a linearizable query, hybrid or dense, and might vote. Every such answer equaled a peer's. CPU time is the returning node's, and includes refusing a poll every 5 ms.

| Items, tenants | Return | CPU-s without the field | With it | Ratios | Ratios of wall time |
|---|---|---|---|---|---|
| 121,268, one | Warm | 0.17, 0.18, 0.17 | 0.31, 0.31, 0.28 | 1.9, 1.8, 1.6 | 1.4, 1.3, 1.4 |
| | Empty disk | 0.68, 0.67, 0.62 | 0.99, 0.95, 0.87 | 1.5, 1.4, 1.4 | 1.5, 1.6, 1.2 |
| **363,804, one** | Warm | 0.32, 0.33, 0.31 | 0.75, 0.71, 0.67 | **2.4, 2.1, 2.2** | 2.1, 1.4, 1.8 |
| | Empty disk | 1.57, 1.51, 1.57 | 2.47, 2.39, 2.60 | **1.6, 1.6, 1.7** | 1.8, 1.6, 2.0 |
| 121,428, in 9,000 of Zipf-distributed size | Warm | 0.52, 0.62, 0.54 | 0.60, 0.83, 0.68 | 1.1, 1.3, 1.3 | 0.8, 0.8, 1.3 |
| | Empty disk | 1.06, 1.06, 1.05 | 1.54, 1.51, 1.49 | 1.4, 1.4, 1.4 | 3.0, 0.9, 0.7 |

**The gate of 1.5 is missed with one tenant, and the ratio grows with the size.** Wall times, 0.2 to 4.7 s, mostly show the machine's load. The field enlarged the data directory by 36 to 43%, and added about 1.1 µs of CPU time
for each item to a warm restart. That was not profiled. The likely cause is that a load copies the posting lists, validates them, and recomputes their bitmaps and bounds ([1560](1560-sparse-posting-lists.md)).
Larger dense vectors should lower the ratios.

## Not measured

Queries per CPU-second beside Qdrant, because no binary of it was available. That gate remains unchecked.
