# 066: Get, scroll, count, deletes and backfill

## Problem

These operations had never been timed on a cluster. `raftvec-bench operations` runs each on one large
tenant and checks its result, while a tenant of 16,000 rows on the same shard gets 500 queries/s and
200 writes/s. Three nodes and the load share the 8 cores of the machine in journal 064.

At 300,000 rows, every delete by filter stopped the shard's writes for 60 to 130 ms, however few rows
it matched, and a tenant deletion for 170 to 410 ms. The one run at 3,000,000 rows ended with
`OVERLOADED` in the tenant deletion step, so it has no figures.

## Changes

- Payload indexes (journal 064) serve counts, scrolls and deletes. A write tests its segments on all cores.
- A scroll sorts the matches if there are few, and otherwise skips rows inside each segment's key order.
- Row by row, a deletion costs several cache misses in the id map and in each generation. One of more
  than 1/16 of the shard now marks only the items. It then rebuilds the id map as a restore does, and
  finds the vectors of dead items in one parallel pass.

`raftvec-bench operations --phase-s 1`, 300,000 x 128-d, median request in ms, three alternating runs.
The later build also has the faster request path, which is worth about 0.2 ms.

| Operation | Before | After |
|---|---|---|
| Scroll 1%, 1,000 items | 39, 50, 45 | 2.2, 3.3, 3.2 |
| Count 0.1% | 75, 79, 85 | 0.5, 0.6, 0.8 |
| Count 50% | 81, 83, 83 | 1.3, 1.2, 1.3 |
| Delete 0.1% | 96, 84, 111 | 5.9, 11.5, 4.4 |
| Delete 10% | 89, 127, 133 | 26, 33, 38 |
| Delete the tenant, which uses no payload index | 270, 407, 168 | 74, 51, 46 |

## Ten times the size

`raftvec-bench operations --rows N --dimension 32`, one run each. Three replicas with two generations
of 3,000,000 x 128-d do not fit the disk. Times are in ms; the last two columns are the other tenant's
p99 at 3,000,000 rows, over the step or 3 s.

| Operation | 300,000 | 3,000,000 | Queries | Writes |
|---|---|---|---|---|
| None | | | 7.2 | 15 |
| Get 100; 1,000 | 1.1; 3.1 | 1.2; 3.5 | 5.6 | 8.3 |
| Scroll 100; 1,000 | 1.2; 2.0 | 1.7; 2.0 | 4.1 | 7.9 |
| Scroll 1%, 100; 1,000 | 1.5; 3.0 | 2.1; 4.4 | 2.0 | 5.4 |
| Count all; 0.1%; 50% | 0.4; 0.6; 1.2 | 0.6; 1.2; 3.4 | 1.6 | 4.5 |
| Count on an undeclared key: slowest; median | 45; 1.0 | 450; 2.2 | 3.8 | 8.6 |
| Edit 100; 1,000 payloads | 4.3; 11 | 5.4; 27 | 4.0 | 8.2 |
| List and backfill by 100; 1,000 (items/s) | 14,900; 39,900 | 14,400; 25,800 | 19 | 129 |
| Delete 0.1% | 8.2 | 21 | 5.0 | 14 |
| Delete 1% | 8.0 | 80 | 2.5 | 51 |
| Delete 10% | 26 | 367 | 17 | 341 |
| Delete the tenant | 52 | 280 | 10 | 253 |

## What remains

- **A large deletion still stops the shard's writes for 0.3 to 0.4 s.** Its passes read about 200 MB,
  which is 20 ms of memory bandwidth. A profile shows the rest spread over unmapping segments, queuing
  the rows for the sweep, and three replicas that compete for the cores. Deleting 10% grew 14-fold for
  ten times the rows. Moving both steps off the apply thread was not tried.
- **A backfill at full speed raises the other tenant's write p99 to 40 to 130 ms,** on saturated cores.
- A scroll page makes one pass over the unsealed segment, which takes up to about 0.5 ms.
