# The share of index maintenance on a saturated node

## Problem

Index threads kept 40% of a node while queries waited, also for work that could wait. On nine one-core nodes, a fixed 5% had raised the valid
rate from 7,000 to 11,000 queries/s.

## Options

`peak` and `overload` with declared tenants, on a 32-core virtual machine, with [admission](1471-admission.md). One run for each figure.

| Share | Capacity | Other results |
|---|---|---|
| Always 40% | 15,000 had a p99 of 62 ms | Valid again 1 s after an overload. The write burst failed 8,879 queries, with 8.7 cores indexing. |
| Always 5% | 15,000 | **A rack that returned empty did not serve within 45 s** at 10,000 queries/s. Indexing got 2.8 of the 4 cores that the writes need. |
| 5%, rising to 40% at 3,072 unlinked rows or after 20 s | 15,000; p99 23 ms | Valid through both outages at 7,330, against 4,400 for 0.3.0. The burst failed 14,873 queries. |
| **5%, rising to 40% at 24,576 rows or after 60 s** | 15,000; p99 31 ms | The burst failed 6,220 queries, with 6.4 cores indexing. In a run that the host delayed, 14,045. |

The expected gain in capacity did not appear. With the deployment's write rate, linking needs a sixth of the cores, and a smaller share only
defers that. Deferral can bridge an outage or a burst, but these single runs do not show that it gains the 10% that justifies a heuristic.
Measure it again with the cell index, whose backlog costs queries less, and delete it if it does not.

A replica that has just started gets the whole share, since readiness waits for it. So does a backlog at which the write throttle would begin
to delay writes, which is 3,072 rows for 10 s after a query has missed its latency target.
