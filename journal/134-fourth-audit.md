# 134: Independent audit of the first release

A model that wrote none of the product, and none of the fixes below, audited the changes from 1fdc312
to c05cb43. On that commit it found no violation of a promise about writes, reads, generations or
recovery, and none of 30,380 mean recalls was under 0.95. Three faults in recall were found and fixed
before that. **Two single means under 0.95 on 8d020b0 have no fix** (findings 4 and 5).

## Promises and method

The promises come from the requirements and from `docs/`; [docs/guarantees.md](../docs/reference/guarantees.md)
lists them. The auditor read the diff, and extended the Python clients and checkers of journal 113,
which are not in this repository. They drive release processes over HTTP, on 16 cores of one busy
virtual machine with AVX-512. Peer connections pass through proxies.

| Promises | Run |
|---|---|
| Acknowledged writes survive and apply once. Refused ones never apply, and none is acknowledged without a majority. Deleted items stay deleted. Reads are linearizable or respect their token. Generations are never mixed. | Random faults, quorum reads, batching and drops, as in journal 113 |
| A payload index changes no match. Deletes, edits and restores are exact. Tenants are isolated. | Model, shares of k and API keys, likewise |
| A recovering replica answers nothing stale, whatever its disk holds. | Recovery, likewise |
| A result is complete, has exact scores, and has a replaced item once. Packed records keep every id and version. | Slot reuse, which is new. A writer stores the same 132,900 items repeatedly, so the right answers never change. Each replica is queried throughout, also from its first answer after a kill, an empty disk or index damage. Ids cover the u64 range, UUIDs and strings. At the end all rows of all replicas are compared. |
| Mean recall is at least 0.95, for any data, filter and k, after churn and recovery. | The 23 kinds of data of journal 113, and the four new runs below |

- **New data.** Twenty data sets of 2 to 4,095 dimensions, with all three metrics. Three are MiniLM
  embeddings, whole or truncated. The others are synthetic: sparse term weights, histograms, unscaled table
  columns, coordinates, matrix factors, time series, binary fingerprints, near duplicates, small groups,
  a large offset, and a fifth of the rows identical. Tenants have 700 to 200,000 rows on one shard, or up to
  900,000 on 4 to 16. There are seven kinds of query, three filters or none, and k is 1 to 60. A mean has 200
  queries. They are sent when idle, right after churn and right after a restart.
- **Growth.** Queries between the 12 parts of an import of 300,000 rows, for provisional calibrations.
- **Many tenants.** 1,200 scanned tenants of 900 rows in 8 clusters. A tenant's 100 queries share an
  offset, so the errors of their estimates are correlated. Each tenant has its own means, at k = 1 and 10.
- **Means of rows.** MiniLM tenants of 10,000 to 110,000 rows. A query is the mean of 1 to 16 stored rows,
  and each number has 1,000 queries at k = 10.

## Runs

| Run on c05cb43 | Faults | Checked | Violations |
|---|---|---|---|
| Random faults, 6 seeds | 96 | 35,036 acknowledged, 3,158 refused and 182 unknown writes; 16,792 conditional writes; 63,100 reads; 87 migrations | 0 |
| Model, 2 seeds | 30 | 816 writes that affect 1,674,986 items; 18,311 reads; 6 restores | 0 |
| Recovery | 12 | 4,000 queries, with mean recall 0.998; 114,000 rows | 0 |
| Slot reuse, 2 seeds | 26 | 260,760 queries, whose lowest mean is 0.996; 797,400 rows | 0 |
| Quorum reads | 32 | 23,197 reads | 0 |
| Batching | 8 | 396,900 queries | 0 |
| Shares of k | | 2,100 queries | 0 |
| Drops, API keys, the override, bad input, retried edits, a recreated collection | | The cases of journal 113 | 0 |

The same runs passed on 8d020b0, with 204 faults. The five 404s of both passes each named a dropped generation.

| Recall | Runs | Means | Under 0.95 | Lowest |
|---|---|---|---|---|
| Three builds during the work, without many tenants and means of rows | 43 | 27,672 | 0 | 0.960 |
| 8d020b0, new seeds, without means of rows | 49 | 30,324 | 2 | 0.889 |
| c05cb43, new seeds again | 51 | 30,380 | 0 | 0.959 |

The last two rows include 18 of the 20 new data sets, and 9,600 means of many tenants. The three kinds that
were open in journal 113 had at least 0.973 on both commits.

## Findings

| | Finding | On eefc972 | Outcome |
|---|---|---|---|
| 1 | With sketches, 2 of 1,200 tenants had 0.73 and 0.92 at k = 1 in 128 dimensions. In 12 dimensions three had 0.89 to 0.942, the last at k = 10. A bound that fails for one row in 600 fails again for each similar query. | All 1.0 | Fixed in 8d020b0 (journal 131): at least 0.992 with two new seeds. |
| 2 | In 2 dimensions, 5 of 2,400 tenants had 0.83 to 0.94 at k = 1. The error bounds of the codes were too narrow. | Identical on the seed that ran | Fixed in 8d020b0: all 1.0 with two new seeds. |
| 3 | Means of 4 or 5 stored MiniLM rows had 0.945 to 0.948 ± 0.002 on 3 of 8 tenants (8d020b0). The probes were means of 2, 3 and 8 rows, which are easier. | As low as 0.936 | Fixed in 7c5c7c7: at least 0.969 on 7 new tenants, and 0.962 in the run on new data. The fix came without a test. |
| 4 | Stored rows as queries had 0.945 ± 0.016 at k = 1, on sparse counts with the dot product, after churn and a restart (8d020b0). Four related means of that run had 0.955 to 0.97. | Not run | **Open, and not reproduced.** Two more runs on the same rows had 0.996 and 1.0 with 4,000 queries. Probes treat their own row as absent, which may be the cause. |
| 5 | During an import, one of 24 measurements had 0.889 ± 0.005 at k = 10 (8d020b0). The queries keep 2 of 129 Euclidean components, so they lie outside the data and resemble each other. The other 23 had at least 0.998. | Not run | **Open.** It did not recur with another seed on c05cb43, but no change was aimed at it. |

Wrong guesses: that 14 passing data sets with small tenants cleared the sketches, and that the 2-dimensional
failures came from them. The mean over all tenants of finding 1 was 0.9995, so only a mean for each of many
tenants showed it. Finding 3 began as a passing mean of 0.951.

Reading found no other fault in the sketch and graph kernels, the effort for a shard's share, packed records,
four-byte row numbers, the restore, recorded refusals, hedging, the read pool, the process that holds a killed
node's memory, trimming on a full disk, or the two changes to the log's fault handling.

## Changed tests

| Change | Verdict |
|---|---|
| `successive_snapshots_free_a_disk_on_which_the_compacted_segments_do_not_fit` takes its bound from a fresh snapshot instead of from memory | Accepted. With packed records, the first snapshot meets the old bound of 243,943 bytes. The new one is 185,471 bytes, and takes 14 snapshots. |
| The store's crash points run in parallel | Equivalent: the same points, modes, seeds and checks. |
| A recorded refusal is marked by a flag | Stricter. It covers a second error code, and a new test checks that other refusals have no flag. |
| The margin for the hardest rows is tested as that of a region, and must exceed 0.891 instead of 0.899 | Accepted. The fit was replaced, and the difference is the 1% resolution of its bisection. Two new tests measure the recall of rare topics. |
| The donor throttle's test was replaced with its design | Accepted. It still checks the least rate, its sharing and its end. |
| The kernels' partitions are compared without their order | Accepted. Their callers sort or select. |
| The visited set's test has other slots; the bound of sketches is tested for the greatest k | Equivalent. That k has the narrowest bound. |
| One file hash and the stored data directory are new | They follow changed formats, and are still exact. |
| Batching advice and the store's model have more cases; setup code is shared | Stricter or equivalent. |

No recall threshold or fault schedule changed, no test is newly ignored, and every test that
`docs/guarantees.md` names exists.

Cheaper scans could have taken queries away from the graphs that tests are meant to check. The index's
own tests exclude that in their cost model. For 23 tests of the store and of whole nodes, temporary counters
on f628421 compared the plans with and without sketches. Eleven of them use a graph:

| Searches that a graph answered | Without sketches | With |
|---|---|---|
| `recovered_replicas_load_the_graph_and_keep_recall` | 400 of 400 | 400 |
| Two failure cases of recall | 590 of 704 | 610 |
| Seven search tests of the store, with both index mutations | 1,400 of 1,623 | 1,400 |
| The wrong-model test, four runs | 66, 142, 120, 110 of 400 | 0, 110, 128, 139 |

The last varies between runs, and the planner's costs are the same at its size. The seven damage tests
search no tenant that is large enough for a graph. The threshold for a graph is unchanged.

## Not checked

- Loss of unsynced pages, full disks, TLS, direct gRPC clients and more than six nodes.
- More than about 300,000 rows of a tenant on one shard in the last two passes. On 16 shards, each had only
  about 56,000.
- The AVX2 and portable kernels, and row numbers above 2^32, on a running node.
- How many queries of these runs were answered by scans. A busy machine delays calibrations, and the scans
  meanwhile can hide low recall. The median of all means is 1.0.
- Transfer pacing, batching advice, the parallel calibration and most of the margin fits were not read.
