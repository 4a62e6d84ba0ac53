# 034: Failover

## Problem

Writes resumed 1.3 to 1.8 s after a leader was silently cut off; the target is 1 s. Queries with a
token must keep a p99 under 50 ms at 70% of the load that two replicas can carry.

## Elections

openraft waits for its lease and then for its election timeout. Halving both would also make a loaded
leader refuse writes after 400 ms. The followers instead have their own detector, and release their
leases after 600 ms of silence, as they do when the leader's process exits.

- A request that waits for the follower's fsync counts as contact, since the leader sends no other.
- The wait ends with a separate sleep, so a process that was paused first reads its queued requests.
- From the second timeout within 30 s, each doubles the next, up to 4.8 s. This also holds back
  openraft's own timer. It is tested in simulated time only. The run of 144 processes on 16 saturated
  cores, which kept no catalog leader, was not repeated.

## Measurements

`raftvec-bench failover --rows 200000 --phase-s 5`, with each node and the load generator pinned to
two cores of an 8-core AMD EPYC virtual machine. The query rate follows each run's measured capacity.
"Refused" means that some queries failed as overloaded, and that the p99 was over 2 s.

| Reads that waited for the election | Queries/s | Writes resume: killed | paused | Token p99: killed | paused | slow follower |
|---|---|---|---|---|---|---|
| Share the lookup queue | 4,775 | 50 ms | 718 ms | 22 ms | 178 ms | 23 ms |
| | 6,938 | 37 ms | 638 ms | refused | refused | refused |
| | 7,290 | 39 ms | 760 ms | 39 ms | refused | 46 ms |
| Use the scan threads | 5,836 | 40 ms | 634 ms | 11 ms | refused | 24 ms |
| | 6,108 | 31 ms | 662 ms | 16 ms | 84 ms | 85 ms |
| | 6,602 | 39 ms | 680 ms | 31 ms | refused | refused |
| Queue one at a time (chosen) | 6,041 | 44 ms | 746 ms | 16 ms | refused | 18 ms |
| | 5,702 | 66 ms | 650 ms | 23 ms | 58 ms | 59 ms |
| | 5,138 | 35 ms | 670 ms | 12 ms | refused | 21 ms |

No run broke a promise. **The write targets are met at this size, but no run is valid:** a paused
leader always broke the query target. The last three runs did not alternate with the others and had
lower rates, so the table shows no gain of one queueing design. The last is kept because it alone
bounds the number of delayed reads ahead of a new one.

One run at 3 M rows, with all processes sharing the 8 cores and the first design, resumed writes after
152 ms and 637 ms, and had a p99 of 71, 197 and 420 ms. The election itself took 8 ms. The likely
cause of the 152 ms is that Linux frees a killed process's memory before it closes its sockets.

## Why queries miss

These causes are inferred from the errors and the code, and were not isolated.

- A fifth of the queries have no token and wait for the election. They are hedged to both followers,
  count toward the client's limit of requests per node, and then run together with 650 ms of writes.
- At saturation the index threads get little CPU, so the measured capacity is above what two
  replicas sustain, and 70% of it leaves little spare.
- Hedges have no budget, so a queue longer than the hedge delay adds load.

Reads with and without a token have separate hedge delays, so that the waiting ones do not postpone
the others' hedges. Probing a failed replica with one request at a time was tried and dropped: it
keeps a burst of reads away from a replica that has recovered.
