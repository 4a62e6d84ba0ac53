# 094: The margins of `churn`

## Problem

After five replacements of every item, query CPU was 1.19 to 1.31 times that of a fresh shard, memory
1.23 to 1.32 and time to serve 1.2 to 1.7. Each limit is 1.3.

## Findings

- **The ratio of time to serve was mostly noise.** Three restarts of one fresh shard took 0.17, 0.21 and
  0.25 s, and three of the churned one 0.18, 0.21 and 0.32 s. Single samples could have given any ratio from
  0.7 to 1.9. Profiles of a fresh and a churned restart have the same leading functions, with file
  checksums first. We had expected random liveness lookups to dominate the churned one.
- The scenario now reports medians of three samples, for query CPU too. The writes of the two further
  restarts replace about 7% of a fresh shard of the default size.

## Changes

They were not measured apart.

- A sweep starts at 2.5% dead slots instead of 5%. A table holds up to twice that.
- A sealed segment drops the spare capacity of its row numbers, which grew by doubling.
- The allocator and the smaller rows of journal 093.
- Dead slots count as backlog only up to the rows appended meanwhile. Before, deleting over a tenth of a
  tenant could slow all writers of the shard, although a deletion does not enlarge a table.

## Result

One valid run each, with one tenant, on an 8-core AMD EPYC virtual machine. Churned over fresh:

| Run | Query CPU | Memory | Time to serve | Disk |
|---|---|---|---|---|
| `--rows 1500000 --rounds 2 --phase-s 6`; mimalloc, sweeps at 5%, single samples, under a profiler | 0.76 | 1.13 | 1.02 | 1.28 |
| `--rows 1000000 --phase-s 4`, with all the changes | 0.92 | 1.24 | 1.03 | 1.39 |

**The default size of 3,000,000 rows was not run again here.** A query CPU ratio below 1 does not mean a
better graph. The fresh samples probably include the first calibration on queries.

The scenario reads memory after a whole round, when the oldest segments are entirely dead and have been
dropped. During the first run's full-speed replacements, a node held up to 1.5 times its fresh size.
