# 019: Overload

**Problem.** The node's queues had bounds, but none had been measured. At three times the
sustainable rate, refusals must be quick and retryable, goodput must hold, and memory must be bounded.

**Method.** `crates/raftvec/tests/failure_cases/overload.rs` with `RAFTVEC_FULL_SIZE=1`: release
nodes, one shard, 128-d, open-loop load timed from the schedule. Each of the three nodes is pinned to
one core of an 8-core VM, so that the load generator (a test-profile build) can exceed them. gRPC
uses the Rust client with its retries. HTTP makes one attempt, over at most 2,048 connections. Each
figure is from one run.

## Faults

| Observation | Cause | Change |
|---|---|---|
| gRPC queries at 3x: p50 4.5 s, p99 10.3 s, and no refusal at all | The queue formed before the read pool, whose 0.5 s timeout never fired | A client has at most 1,024 reads in progress per node |
| By design, a refusal took the whole queue timeout, 0.5 or 2 s | Only a timeout refused | `WaitQueue` refuses on arrival once its oldest waiter has used a quarter of the timeout |
| With that, refused queries still took 550 ms (on a loaded machine) | Each was refused by three replicas in turn | At most 16 calls per shard retry `OVERLOADED`, on any replica. The others return it |
| Unbounded HTTP load used all 20,000 file descriptors of the generator | The node had no limit on connections either, so its next log or snapshot file could fail to open | It closes new connections above three quarters of its limit |

Wrong guess: refusing on arrival was expected to be enough. Alone with a limit on retry rounds, it
gave 6,940 answers and 60 refusals per second at p50 6.3 s, against 13,008 answers before.

A token budget for retries was the alternative to a limit on concurrent retries. It would fail a bulk
loader with a few callers whenever linking pauses, although such a loader adds no load by retrying.

## Queries

100,000 items, 12 s at three times the closed-loop rate. Peak memory was 321 MB.

| Protocol, k | Sustainable /s | Goodput /s | Answer p50, p99 | Refusal p50, p99 |
|---|---|---|---|---|
| gRPC, 300 | 1,418 | 1,320 | 212, 502 ms | 3, 15 ms |
| HTTP, 300 | 1,014 | 1,127 | 256, 762 ms | 44, 552 ms |
| gRPC, 10 | 23,364 | 22,140 | 2.6, 3.7 s | 2.7, 3.5 s |
| HTTP, 10 | 9,794 | 8,904 | 176, 399 ms | 73, 172 ms |

The k = 10 rows did not reach 3x. Over gRPC the generator sent 49,000 of 70,000 per second, so the
latencies include its own lag behind the schedule. Over HTTP its connections limited it to 1.4x.

## Writes

500,000 items, overwritten in batches of 100 for 75 s per row, with a 200 ms fsync on one node. The
sustainable rate, linking included, was 69 batches/s. No acknowledged write was lost, and no batch
ended with a refused revision.

| Protocol, slow disk | Goodput /s | Answer p50, p99 | Refusal p50, p99 | Most unlinked | Peak memory |
|---|---|---|---|---|---|
| gRPC, follower | 69 | 33 ms, 3.9 s | 3 ms, 2.0 s | 215,984 | 892 MB |
| HTTP, follower | 42 | 1.0, 2.5 s | 10 ms, 2.9 s | 223,248 | 974 MB |
| gRPC, leader | 45 | 1.0, 5.7 s | 3 ms, 2.0 s | 244,828 | 1,044 MB |
| HTTP, leader | 33 | 1.1, 2.6 s | 10 ms, 2.9 s | 212,216 | 1,051 MB |

## Open

- Write goodput is 48 to 66% of the sustainable rate once the backlog is at its limit (the first row
  includes filling it). The reference rate is for inserts, and overwrites also repair the graph. The
  shares of that and of parsing refused requests were not separated.
- A write that is admitted to the queue and then times out is still refused only after 2 s.
- Only the leader's backlog throttles writes. A follower that links more slowly is not protected.

## Writes stalled during a table migration

Under full-speed replacements at 3 M rows, all writes stopped for over 120 s after 7.3 M operations,
with 200,208 vectors reported as unlinked. By our reading of the code, sweeps had fallen behind, the
table was replaced, and the old table's backlog stayed in the count for the whole migration, so the
throttle never saw progress. That backlog now counts in proportion to the rows left to copy. A unit
test covers the count, and a run of 10 M operations has since finished (026). Sweeps still have no backpressure of
their own, and sustained full-speed writes can delay the end of a migration.
