# 3039: What the first fixes of 0.5.0 cost in `peak`

The fixes add work to every request: a history in each message, a memory reservation, a deadline in each filter, and wider bounds in the cells.

`raftvec-bench peak --settle-s 45 --query-rate 16000` ran in three alternating pairs on 32 cores (AMD EPYC, no AVX-512), with ordinary release builds
of 0.4.0 (79f5b5d0) and 8a74e851. That commit precedes the renewal of views and the last fixes of recall. Triples are the steady state, the empty return and the return with disks.

| | 0.4.0 | | | 8a74e851 | | |
|---|---|---|---|---|---|---|
| Valid | **no** | yes | yes | **no** | yes | **no** |
| Failed queries | 0/**845**/0 | 0 | 0 | 0 | 0 | 0 |
| Worst shard's p99, ms | 40/**10,000**/25 | 24/47/24 | 20/33/26 | 23/**50**/28 | 27/49/29 | 34/**62**/35 |
| Time to serve with disks, s | 1.8 | 1.9 | 2.0 | 2.0 | 2.0 | 2.0 |
| Time to serve empty, s | 6.9 | 7.4 | 4.8 | 5.7 | 7.3 | 5.1 |
| Server CPU time of a query in the steady state, µs | 1,100 | 1,040 | 971 | 989 | 1,074 | 1,111 |
| Writes' p99, ms | 42/130/62 | 120/240/60 | 18/42/61 | 26/120/57 | 33/170/61 | 28/89/70 |
| Load until indexed, s | 45 | 35 | 53 | 32 | 42 | 37 |
| CPU time withheld by the host, s | 96.7 | 8.9 | 10.8 | 4.9 | 35.6 | 1.7 |

No answer was incorrect, and recall was 0.999 or more.

- The median CPU time of a query rose by 3%, which is within the range of 0.4.0's runs.
- The new build's p99 is probably worse. It was higher in every return with disks, and its two invalid runs had an idle host, unlike that of 0.4.0. Both missed the limit on shard 58.
  Three pairs do not establish it, since 0.4.0 has also been valid in only one of three runs at this rate.

**Open.** The wider bounds of the cells, which cost about 20% of a search at 128 dimensions, are the first suspect. Writes need a measurement of their own: on a loaded machine and
without link-time optimization, an upsert took 910 µs of CPU time against 595 to 742 µs.
