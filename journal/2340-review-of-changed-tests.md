# 2340: Were the changed tests as strict as before?

A tester who wrote none of the product compared each test that was replaced or tuned before 6ccdb377 with its earlier form, and ran that form on 6ccdb377.
All figures are from simulated time or the cost model, except those of the fault workload.

## Verdicts

| Change | Verdict | The earlier form on 6ccdb377 | Now |
|---|---|---|---|
| `write_budget`, burst: a drain of 12 s instead of 8, after 10 s instead of 1 (8938c7db) | Weaker in the drain, stricter in the load | Passes at the old and the new cost of a byte. Queries wait 9 ms. | Both run. |
| `write_budget`, query overload: 30 s of ordinary writes first, and 3% of a core for the bulk load instead of 5% | **Weaker** | **Fails**: find 1 | Expected failure |
| Rare subjects: their queries may scan (55e50924) | Equal in recall. **Weaker** in cost, and scans hide what the graph misses. | **Fails**: 37 of 60 use the graph, where it required 46. Recall is 1.0. | Two expected failures: that, and find 4 |
| Donor: 20 MB/s for optional copies instead of 5 (4ae96710) | As strict for the new constant: the same two-sided tolerance | It asserts the old constant, so it was not run. | Unchanged |
| Scheduler: order of arrival (6b7c1add) | **Weaker**: a late job waits for 26 jobs of a tenant with saved time, not for one. That is the design of [2001](2001-order-of-work.md). | With each job charged, a queue without saved time gives the earlier order. The old test charged nothing. | That case runs too. |
| Full fault workload with replacements (60117ad9) | Changed: the extra draw altered the requests of seed 3. | Passes | Both run. |
| `scheduler/cluster_tests` | No earlier form was weakened: its one change raised the load. Its loads are lower than those of 2001. | See below | Unchanged |
| Audits: a recall of 0.96 | Stricter than the promise, and 0.964 to 0.968 with five seeds. **Its inputs stop short of the failing ones.** | Find 2 | Expected failure |
| `blind_spots.rs` measures only after the conversion (b3037175) | **Weaker** | **Fails** on both inputs that are converted: find 3 | Two expected failures |

`read_replica_copy_refuses_queries.py` is the expected failure for what copies cost queries. The donor's test cannot see a missing limit from 38 cores on,
by calculation: its transfer reaches 895 MB/s without one.

The highest p99 of `cluster_tests` in ms, in five runs each, against a limit of 50. No query failed.

| | At the test's load | At a higher one |
|---|---|---|
| A slow node | 88%: 35 to 38 | 92%: 43 to 48 |
| Pauses of 100 ms | 85%: 32 to 36 | 90%: **47 to 54** |
| A flood of one and three times the capacity | 78%: 26 to 32 | 80%: 28 to 33 |

So the tests show the target up to their loads, and pauses miss it at 90%, as 2001 reports. That outcome varies between runs, so no test asserts it.

## Finds

1. **The write budget's floor cannot rise while queries are late.** A node that has applied little before its queries become late keeps 1 MB/s for each core. In the model, ordinary shards with 2 MB/s in total
   then build backlogs for as long as the overload lasts, beside a bulk load. The constant floor of 4 MB/s had none. 2 s of earlier writes did not help, and 30 s did.
   Starting at the upper floor would bring back the fault of [2000](2000-write-bursts.md) for the first seconds of a returning node, so it was not tried.
2. **Audits let a class's mean fall under 0.95.** If a search misses with a probability of *p* / factor⁴ and *p* is 0.3, the recall is 0.947 to 0.952 with five seeds. The likely cause is that the margin is steered
   by the mean over audits, and a class has five times as many queries for each routine audit, which is when its margin has decayed. A standalone copy of the simulation compared these:

   | Controller | Lowest recall found | At *p* |
   |---|---|---|
   | Today's | 0.944 | 0.36 |
   | A target of 1.5% or 2% instead of 2.5% | 0.950 | 0.5, 0.4 |
   | Half the gain | 0.948 | 0.5 |
   | A raised margin decays half as fast | 0.951 | 0.5 |

   All but the first and last were sampled only in steps of 0.1. With factor⁸ today's has 0.962 or more. The last keeps margins wider, and its cost on real searches was not measured. No real input is known to do this.
3. **Below cluster version 4, two of eight dense `dot` subtopics have 0.92 at k = 1,** with 25 queries each. One of eight distant topics has 0.947 at k = 10. They keep that until the conversion ends. The manual's section on the upgrade says so,
   but the promise has no such exception. The scan that covered it was deleted in b3037175.
4. **As 5% of the queries, the rare subjects have a recall of 0.944 and 0.958,** in two samples of 200. About three quarters of them use the graph. The changed test has 1.0 only while they are all of the queries.
   This is a second input for the known issue of minority queries. The test keeps the sample that fails.

## The guarantees since 5ae5eb9

Every test that the page names exists. These promises became narrower, each on purpose:

| Promise | Now | Reason |
|---|---|---|
| After `force-rejoin`, a moved tenant has one copy. | It is served from one or refused, and no copy is lost. | Weaker in availability, and stronger in data: the automatic merge lost vectors. |
| An upgrade can skip a release. | Only 0.3.0 upgrades without a stop. | Older programs applied retries twice, and are now refused. |
| One replica may have a damaged disk. | Only while another is intact | One replica has no second copy. |
| Backfill skips edited items. | Unless the job names unchanged fields | The client must ask for it. |
| None | The client's duties: models, versions and `offset` pages | They were known issues, and no server can check them. |

The exceptions for `--join` and replaced machines were already among the limits of the rejoin rule. The exception for a new kind of query was removed again in 6ccdb377.
