# 077: Latency during a save

## Problem

Query and write p99 during a save should be within 1.25 times those without saves (journal 043).
**The goal is still missed, and the product is unchanged.** These runs narrow the cause.

## Measurements

`raftvec-bench snapshot --rows 500000 --cores-per-node 2 --phase-s 5 --steady-phases 1` on an 8-core
AMD EPYC virtual machine with ext4 and a shared host. All runs are valid. Mean saves took 0.11 to
0.18 s, a third of those in 043. Latencies are p99 in ms, without saves and then during saves.

| Run | Variant | Queries | Ratio | With a token | Without | Writes | Ratio |
|---|---|---|---|---|---|---|---|
| 1 | Default | 4.3, 5.4 | 1.25 | 3.7, 5.4 | 5.4, 5.6 | 7.7, 10.8 | 1.41 |
| 6 | Default | 6.0, 9.0 | 1.51 | 5.2, 7.8 | 7.0, 15.4 | 11.0, 19.8 | 1.80 |
| 8 | Default | 3.9, 4.6 | 1.16 | 3.2, 4.4 | 4.3, 6.7 | 6.4, 8.0 | 1.25 |
| 2 | Data on tmpfs | 4.6, 6.6 | 1.42 | 4.1, 5.0 | 6.0, 8.5 | 6.9, 8.9 | 1.29 |
| 3 | Default, traced during the saves | 5.6, 6.9 | 1.23 | 5.1, 5.5 | 6.6, 9.7 | 9.7, 59.8 | 6.17 |
| 4 | A 10 ms slice for background threads | 3.8, 4.6 | 1.20 | 3.5, 4.0 | 5.1, 5.1 | 7.2, 11.4 | 1.57 |
| 7 | The same | 4.0, 4.9 | 1.24 | 3.5, 4.8 | 4.9, 6.6 | 6.9, 12.0 | 1.72 |
| 9 | The same | 3.5, 4.0 | 1.14 | 3.2, 3.4 | 5.2, 5.7 | 7.4, 9.7 | 1.31 |
| 5 | `SCHED_IDLE` for background threads | 3.2, 4.0 | 1.25 | 2.9, 3.6 | 4.9, 6.7 | 6.7, 11.2 | 1.69 |

## Findings

- **The disk does not explain the queries.** Their p99 rises on tmpfs too, with and without a token.
- **A nice value does not guarantee preemption.** Run 3 recorded `sched_switch` and `sched_waking` for
  9 s. Threads of normal priority waited over 1 ms for a core 1,517 times. The thread that then left
  the core was an index worker in 731 cases, a runtime thread in 305, the idle task in 172, a log
  writer in 105, and a low-priority saving or bulk thread in only 64. This kernel has a slice of 2.8 ms and a tick of 4 ms,
  close to the p99 without saves. A save probably adds to these waits by occupying the other core.
- **Writes probably also wait for the disk.** Their ratio stays at 1.69 with `SCHED_IDLE`, and is 1.29
  on tmpfs. Each is one run, but journal 031 measured the same 2 ms for an fsync behind a save.
  The 59.8 ms of run 3 is unexplained.
- **One run cannot decide the goal.** About 1,400 queries and 560 writes fall in the saves of run 1.
  In a simulation with identical log-normal latencies in both periods, fitted to that run, 95% of
  the ratios were within 0.86 to 1.16 for queries and 0.87 to 1.19 for writes.

A longer slice, set by `sched_setattr`, should let threads with the default slice preempt. All three
query ratios met the goal, but they overlap the default's, and its effect on throughput and recovery
was not measured, so it was not adopted. `SCHED_IDLE` lowered the query p99 of both periods alike,
and would starve a recovery (journal 045).

## Not tried

- Timing the capture, lock waits and TLB shootdowns.
- Pausing one index worker during a save, and pacing writeback in the product.
- Repeated runs at 3,000,000 rows with 4 cores for each node.
