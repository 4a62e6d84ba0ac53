# 089: Messages per query in a large cluster

## Problem

Streams (058) batch only the calls that are ready at the same instant. With 16 clients and 144 nodes, a
connection carries a few hundred calls per second even at ten times Kavela's load, so each call has its
own packets. On the test machines, whose network is tunneled, a call's packets cost more CPU than its
search.

## Batching

| Option | Defect |
|---|---|
| One unanswered message per connection, as in Nagle's algorithm | The least-loaded choice sends each call to an idle connection, so batches form only when all three replicas are occupied. |
| One unanswered batch per shard | A client with a dozen calls in flight would use one replica at a time. |
| Each client keeps to one replica | 16 clients divide unevenly among three replicas. |
| **A shard's lookups of the next few milliseconds go to one replica** | Adds latency, so it needs the conditions below. |

Only the last was built. A lookup waits only if all of these hold:

- The node advises it. It raises its advice by 1 ms every 100 ms, up to 5 ms, while it receives more
  than 500 messages per second and core. We preferred the message rate to CPU utilization, which is
  also high when a few expensive queries run and batching gains nothing.
- Another lookup of the shard is in flight.
- The delay is at most twice the mean latency beyond 1 ms. On a fast network, batching therefore starts
  only once queues form.

The replies wait for each other for the same time, or until the stream has no call in progress.

## ReadIndex

Busy rounds were at least 1 ms apart (060), which has no effect when the round trip is longer. They are
now apart by twice their duration, at most 6 ms. The runs below used three times the duration. With
that factor and batching, 192 callers in a closed loop on loopback fell from 121,000 to 106,000
queries/s in one pair of runs, so we lowered it. That step was not measured by itself.

## Result

Three two-core nodes on an 8-core AMD EPYC virtual machine, without LTO. A TCP relay in front of each
port adds a round trip of about 2.5 ms. `raftvec-bench search --rows 50000 --tenants 188 --query-rate N
--addresses ...`, changed to use 16 clients; three alternating runs. The second server also has the
change of 090, which sends no fewer packets for single calls. Segments are the total on both sides of
the relays, divided by two.

| Queries/s | TCP segments per query | Server CPU per query, µs | p50, ms | p99, ms |
|---|---|---|---|---|
| 1,500, before | 3.36, 3.38, 3.33 | 409, 354, 385 | 3.1–3.2 | 7.0–7.9 |
| 1,500, after | 3.35, 3.36, 3.37 | 365, 412, 356 | 3.1–3.3 | 6.6–8.8 |
| 6,000, before | 2.80, 2.80, 2.79 | 255, 231, 240 | 3.3–3.4 | 9.8–10.4 |
| 6,000, after | 1.37, 1.33, 1.40 | 156, 181, 190 | 8.5–8.9 | 16–18 |
| 15,000, before | 2.30, 2.53, 1.84 | 143, 137, 131 | 4.5–8.1 | 15–24 |
| 15,000, after | 0.63, 0.63, 0.64 | 80, 93, 104 | 11.6–12.1 | 19–21 |

The price is about 6 ms of median latency on a busy node.

## Each shard's share of k

The largest tenant spans 16 shards, and each returned all k hits with their payloads. Ids are spread by
hash, so a shard's share is binomial with mean m = k / shards. The client asks for m + 3√m + 1.5: 5 of
10, or 9 of 40. If fewer than k merged hits are strictly nearer than a shard's last one, it asks that
shard again for all k, and discards the first answer. By the binomial distribution, 0.3% and 1% of those
queries repeat a call. Its CPU gain was not measured by itself.

The first version checked for truncation once, which review found to be wrong. If deletes remove a
shard's near hits between its two answers, another shard that seemed complete may now be truncated, and
the result is short. The check now repeats until it replaces nothing, and a test covers that case.
