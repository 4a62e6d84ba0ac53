# 059: Read scheduling and fairness

## Problem

Each read took a semaphore, a timer and a `spawn_blocking`. All tenants shared one queue, so a hot
tenant got everyone refused, and every filtered query waited behind scans.

## Where a query runs

`experiments/unary-calls` over a stream, with the method of 058.

| Executor | Server CPU beyond the 25 µs search | Queries/s |
|---|---|---|
| `spawn_blocking` | 48.8, 44.3, 43.5 µs | 36, 40, 41 k |
| A pool with one thread per core | 15.9, 15.3, 16.6 µs | 83, 85, 82 k |
| **The runtime's own threads** | 12.1, 13.1, 13.0 µs | 80, 76, 76 k |

The pool has 7% more throughput, and the runtime's threads take 3 µs less CPU, which is the target
figure. In the product, one task per core takes batches of at most 16 queries or 400 µs, and yields
between them. Sockets and Raft therefore go first.

A slow query on those threads would delay Raft, and its cost cannot be read from the request. The
node measures it for each class: shard, tenant, generation, filter or none, projection, and the
magnitudes of k and of the unlinked backlog. A class starts on blocking threads and moves to the
runtime's threads while its mean is under 1 ms. Reads that the store says may scan never do. A class
that suddenly becomes slow still holds each thread for one batch.

## Fairness

Each lane serves tenants in turn, and refuses by the delay of the tenant's own queue. Writes that
wait for linking take turns too, in 256 queues by tenant hash. Turns count requests, not time, so a
tenant with expensive reads gets more CPU, but another tenant waits for only one of them.

`tests/node/fairness.rs` floods a one-core node from one tenant, and requires that a second tenant is
never refused. It failed twice before it passed.

| Observation | Cause, from reading tokio's scheduler and our loop | Change |
|---|---|---|
| The quiet tenant's query expired | A task that yields may wait for 61 other polls, and the flood kept the stream's task runnable | The stream's task yields too. A tenant's only waiting read does not expire |
| The hot tenant was hardly refused, and the quiet one waited 15 s on a loaded machine | Encoding responses had priority over reading calls, so the queue formed in the connection, as in 019 | Each turn has one budget for new calls and one for responses |

The quiet tenant still waited up to 4.7 s on an idle machine. We suspected a lost wakeup, but 44% of
the profile was `memcmp`. In an unoptimized build, prost really compares each empty payload with an
empty slice, and that call is slow. The release profile has about 1%. The test's items now have
payloads.

Reads that waited for an election get one turn in 16, and every turn that new reads leave.
