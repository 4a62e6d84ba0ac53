# 091: Saturating the servers, and single upserts

Unless noted, figures are from three four-core nodes and a four-core load generator on 16 otherwise idle
cores of an AMD EPYC virtual machine, without LTO, with 188 tenants.

## Problem

`search --tenants 188` kept only 7 to 9 of the 12 server cores busy, so its figure included wakeups that
a saturated server does not have. The generator took 25 µs per query. A sixth of that produced the query
vector, and much of the rest was memory that moved between its cores.

## The generator

These are single runs with 100,000 rows, on two-core nodes of an 8-core machine.

| Generator | CPU per query, µs |
|---|---|
| A task for each caller, on one runtime | 21–26 |
| One task for each core, with many callers | 23 |
| One thread for each core, with the connections on the shared runtime | 25 |
| **One runtime and one client for each core**, and a transposed projection matrix | 12–16 |

Summing the lanes of each dot product by halves gained almost nothing. The transposed matrix needs no
such sum. By profile it accounts for about 2 µs of the gain.

The scenario now keeps 768 queries in flight for both systems. raftvec needs that many because the fifth
without a token wait for ReadIndex without using a core. Qdrant keeps its shared connections, which
saturate it. It is up to 10% more expensive with 768, so ratios should use its better figure.

| System | Rows | In flight | Busy cores | CPU per query, µs |
|---|---|---|---|---|
| raftvec before 090, old generator | 100,000 | 192 | 7.3 | 54 |
| The same server, new generator | 100,000 | 768 | 11.2, 11.5, 11.5 | 40, 42, 46 |
| raftvec after 090 | 100,000 | 768 | 10.8, 10.5, 10.1 | 36, 38, 33 |
| raftvec at `6d17856` | 3,000,000 | 768 | 11.6, 10.9, 8.3 | 76, 77, 75 |
| Qdrant, old generator | 3,000,000 | 192 | 11.3, 11.1 | 540, 532 |
| | 3,000,000 | 768 | 11.6, 11.6 | 545, 587 |

**Missed:** at that commit the ratio is 7, where the target is 15. It has a recall fix that makes the
index more expensive, and none of the later index work. The third run's idle cores were not traced. It
followed two `ingest` phases in the same processes.

## A thread cache in front of the allocator

The allocator takes 10% of a saturated server. We guessed that mimalloc's free lists, which do not reuse
the last freed block first, miss the cache after each search. `experiments/thread-cached-allocator`
lowered that share to 6%, but a query took 36, 36 and 39 µs with it and 36, 38 and 33 µs without, in
alternating runs. That does not justify unsafe code and pinned memory.

## Single upserts

`ingest` on two-core nodes of the 8-core machine. The request path takes a fifth to a third of the
servers' CPU and linking most of the rest. The rate is set by how long each step of a write waits for a
core that an index thread occupies.

| Index threads, 30,000 rows | Upserts/s, two alternating runs |
|---|---|
| Nice 5 | 21,200, 22,800 |
| Nice 5 and a time slice of 10 ms, so that other threads preempt them | 25,400, 27,900 |
| `SCHED_IDLE`, which would starve linking under query load | 43,300, 37,500 |

The request path was therefore not tuned for writes. Background threads now yield (100). With that and
all other changes up to `6d17856`, the rate at 200,000 rows rose from 17,600, 19,400 and 17,400 to 24,500,
25,800 and 21,400. At 3,000,000 rows on four-core nodes it is 25,000, 24,300 and 23,700, in phases of 6 s.
Qdrant reached 1,280 in one later run on the same cores.
