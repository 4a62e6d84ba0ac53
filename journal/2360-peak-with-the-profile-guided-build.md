# 2360: `peak` and `overload` with the profile-guided build

**Problem.** [Journal 2110](2110-peak-with-full-scans.md) had 18,000 queries/s valid in two of three runs. The profile-guided build ([2300](2300-the-profile-guided-build.md)) and the relief of a returned node
([2280](2280-the-returned-node.md)) had not run at that size. **21,000 is now valid in three of three runs, and 25,000 in two. The gate is 35,000.** This entry changes nothing in the server.

## Method

72dd6872 alternated with 3cfc68e2, which is 0.3.0's server, on a 32-core virtual machine (AMD EPYC). Both load generators were ordinary builds.
[The manual](../docs/reference/benchmarks.md#the-deployment-on-one-machine) has the commands and the tables. No run was repeated or dropped, and 14.2 M answers of 72dd6872 were checked without a violation.

## Against journal 2110

The two series ran on different virtual machines. 0.3.0 took 2,760 to 3,130 µs for a query then, and 2,790 to 3,140 now, so they are of about equal speed.
**The changes between the builds were not measured separately here.**

| | 8a6e167f, ordinary | 72dd6872, profile-guided |
|---|---|---|
| Valid runs at 18,000, 21,000 and 25,000 | 2, 1, not tried | 3, 3, 2 |
| Failed queries at those rates | 17,027, all in a run that its host delayed | 0 |
| µs per query at 18,000 | 900–1,010 | 811, 833, 854 |
| At 21,000 | 790–930 | 701, 708, 748 |
| At 25,000 | | 726, 699, 695 |
| Worst shard's p99 at 21,000, empty return, ms | failed, 49, 42 | 35, 39, 37 |
| The same, with disks | failed, 36, 80 | 23, 35, 30 |
| Goodput of 81,000 queries/s | 58,200–60,500 | 61,400–63,000 |
| p99 of the busy tenants beside a flood, ms | failed, 78, 90 | 270, 48, 130 |
| p99 of a write burst, s | 7.6–8.1 | 2.6–4.2 |

- 25,000 has no margin: the empty returns had 41, 70 and 49 ms. No higher rate was tried.
- One empty return at 18,000 took 7.9 s to serve, against 4.3 and 4.5. The cause is unknown. In that run and the third, the log threads took 1.4 and 1.6 cores in the first trial, against 0.4 in the first run.
- 0.3.0 ran at 8,000 once, while its host withheld 385 s of CPU time. It was valid without an outage, failed 404 queries in the empty return, and had 53 ms in the return with disks. That does not establish its limit.

## Roofline

35,000 queries/s on the 20 cores that remain without a rack, at 85%, allow 490 µs for a query. At 25,000 it takes about 700, so **the gate needs 30% less.** The 17.4 to 18.1 cores of that rate
are already 87 to 91% of the 20, which fits a limit near 25,000.

The mean falls as the rate rises, because it includes the writes and the backfill, and probably because batches grow. From 18,000 to 25,000, each further query cost 500, 340 and 290 µs. The last two are too low by the
log threads' extra work. Even these slopes give 20 to 23 cores at 35,000, before a return adds its work.

## What stands in the way

1. **The CPU time of a query.** At 18,000 the runtime's threads, which also run the short searches, take 13 of 15 cores, and the index threads 0.4. These runs had no profiler. In 2110 the scan took about 320 µs, and the profile-guided build
   leaves the index out. If that still holds, the rest is about 380, and neither part alone is likely to yield 210.
2. **The empty return.** Its p99 was above that of the return with disks in eight of nine cases. Journal 2280 removed the donors' added wait by sending more slowly, which doubled the time to serve. That time is already 4.3 to 7.9 s, against 0.3.0's 2.6 to 3.1 at 4,000 queries/s.
3. **The flood cannot be judged on one machine.** The other tenants' p99 rises with the load generator's lag in sending their queries: 48 ms at a lag of 8, 130 at 30, and 270 at 120. The flood itself lagged by 0.6 to 4.5 s,
   so it did not arrive on schedule either. The lag is smaller than the excess in the run with 130 ms, so the nodes are not cleared. The next step is to send the flood from another machine.

**Not measured:** 768 dimensions, the capacity without outages, the CPU time at 10,000 queries/s, and an ordinary build of this commit.
