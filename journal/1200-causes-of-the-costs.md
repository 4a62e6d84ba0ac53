# 1200: The causes of the lower indexing rate and the later full speed

Journal 1110 left both unexplained. Both are the price of the recall fixes, and no code was changed.

## Measurements

Alternating runs against b991dfa on an otherwise idle 32-core virtual machine, with the commands in docs/benchmarks.md. There was no
warm-up run, none was discarded, and all are valid. The cores waited at most 1 s for the host in a run.

| | b991dfa | 0a0738e | Change of the median |
|---|---|---|---|
| CPU per query, µs | 135, 132, 137 | 140, 137, 170 | +4% |
| Bulk load of `ingest`, rows/s | 31,435, 30,164, 31,045 | 20,803, 19,672, 18,499 | -37% |
| Bulk load of `search`, rows/s | 32,678, 30,495, 28,314 | 16,989, 20,289, 16,863 | -44% |
| Bulk load of `restart`, rows/s | 32,083, 33,358, 27,701 | 21,282, 20,730, 19,736 | -35% |
| Median latency of an upsert, ms | 7.4, 7.3, 8.0 | 6.9, 7.9, 7.5 | +2% |
| Acknowledged upserts/s | 24,813, 24,684, 23,036 | 26,219, 23,304, 24,540 | -1% |
| Indexed upserts/s | 11,411, 10,952, 9,776 | 5,910, 5,000, 5,490 | -50% |
| Time to serve, warm, ms | 117, 83, 110 | 113, 130, 111 | +3% |
| Time to serve, cold, ms | 138, 144, 156 | 134, 140, 141 | -3% |
| Time to full speed, warm, s | 1.19, 0.54, 0.83 | 2.87, 1.26, 6.09 | +248% |
| Time to full speed, cold, s | 1.11, 1.52, 1.54 | 0.54, 1.67, 0.60 | -61% |
| Busy cores of the least busy node, warm | 0.73, 0.81, 0.91 | 0.94, 1.16, 1.01 | +25% |
| The deployment's mix, fresh, µs of CPU | 125, 126, 111 | 152, 111, 139 | +11% |
| The same, settled | 254, 327, 511 | 183, 124, 170 | -48% |
| Lowest recall of the mix | 0.973, 0.973, 0.973 | 0.982, 0.979, 0.979 | |

b4ed26c (journals 553 to 555) precedes the scheduling fixes of journals 930 to 934, and already has both results:

| | b991dfa | b4ed26c |
|---|---|---|
| Indexed upserts/s | 12,224, 10,775, 9,522 | 6,289, 5,699, 6,643 |
| Time to full speed, warm, s | 0.96, 0.54, 0.67 | 3.23, 2.65, 3.00 |
| Time to full speed, cold, s | 1.07, 0.88, 1.13 | 1.59, 2.13, 3.00 |
| Bulk load of `ingest`, rows/s | 32,499, 31,218, 29,301 | 28,505, 25,364, 26,376 |

## Causes

A temporary build of 0a0738e logged the CPU time of each maintenance step. It used the `dev` profile on an overloaded machine, so
its times show proportions only.

**Indexed upserts.** About 70,000 replacements of 200,000 rows make the calibration overdue, and status then counts the graph as unindexed
until the next one ends. That calibration runs on one thread. Linking took 4.3 to 5.5 s of CPU on all threads, and ended within 2 s of the writes.
The remaining 12 to 18 s went to three jobs that share the one thread:

| Job | Fix | CPU time for each replica, s |
|---|---|---|
| Probes, at 15 values of k instead of 4 | Journal 553 | 4.4 to 7.6 |
| Screenings of the new rows | Journal 555 | 2.8 to 3.4 |
| The calibration's edge check | Journal 1081 | 1.9 to 2.8 |

The figure is therefore the time to a new calibration, and not the rate of linking.

**Full speed.** A restarted replica links the 11,500 to 24,000 rows that it missed or replayed, and then screens them on one thread. A screening
compares each row with all others of its sample. That took 30 to 60 µs for each row at the usual 1,000 rows, and 130 to 300 µs at 8,000 or more.
Writes continue meanwhile, so the next screenings are large too. Full speed requires at most 1.25 times a peer's CPU time, and a peer uses
about one core, so one more busy thread exceeds it. The peers screen and calibrate too, so that reference varies.

**Bulk load.** It was 6 to 13% slower at a5e226e. Since e478636, the first calibration checks the edges of about 10,100 rows and
3,900 to 6,300 of their neighbors before its parallel probes. That took 2.3 to 4.7 s on one thread, and the load takes 3.7 s longer than at b991dfa.
The sample's size does not grow with the tenant.

**Wrong guess.** The scheduling fixes were suspected of pausing an index thread that nothing competes with. b4ed26c has none of them.

## Left as it is

A calibration and a concurrent screening check samples of the same rows, and neither check uses more than one thread.
Changing either would be speed work in the code that keeps recall.
