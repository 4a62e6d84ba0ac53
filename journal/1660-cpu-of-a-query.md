# 1660: The CPU time of a query outside its search

## Problem

`peak` spent 908 µs of server CPU per query, and its gate needs about 400. Journal 1500 put 700 µs outside the search, with no
function over 2%. Yet journal 090 measured 36 µs for a whole query at saturation, on much the same code.

## Profile

**The code is not slow. It runs once for each wake-up, with cold caches.** The same functions cost a quarter to a half as much per query when
a message carries many calls.

Three nodes with two threads each shared three cores of a busy 32-core virtual machine, with TLS, 100,000 rows and 1.13 shard
requests per query, without LTO. Samples of `perf record --call-graph dwarf` were assigned to their innermost known frame. These
are single runs, and the two columns differ in more than the delay, so they show only where the time goes.

| µs per query | 3,000/s, 8 clients, the old advice | 4,500/s, 2 clients, 8 ms batches |
|---|---|---|
| Index | 144 | 106 |
| Ids and payloads | 24 | 15 |
| Decoding, checks, scheduling, encoding | 117 | 59 |
| hyper, h2, tonic, multiplexing | 56 | 13 |
| Client sockets and TLS | 37 | 12 |
| tokio, parking and wake-ups | 62 | 26 |
| ReadIndex, Raft and peer sockets, writes included | 146 | 64 |
| Apply, and the benchmark's status calls | 46 | 10 |
| **Total** | **632** | **305** |

**Roofline.** A client message and its reply take two or three system calls, a wake-up and the cold HTTP/2 code: 100 to 150 µs. A
call in a warm batch takes about 50 µs, of which 15 are protobuf. A read round takes two messages, an estimated 130 µs. With 1.6
shard requests per query, a fifth of them linearizable, and 12 calls in a message, that is 80 + 17 + 42, or about 140 µs. With one call
in a message it is 320. Nothing else in the profile is as large as that difference.

## The advice did not apply where it was needed

The advice of journals 122 and 221 required the kernel and other processes to use 15% of the cores. On an idle machine `peak` ran as if
there were none: 558 to 608 µs on the socket threads, against 546 to 612 with the advice switched off. It also rose by only 1 ms per 100 ms.

The advice is now proportional to the utilization of tokio's workers, from zero at 40% to 8 ms at 80%. That is wall time outside
`park`, so it includes interrupts, tunnels, throttling by a quota and preemption by index threads, and the parser of `/proc/stat` is deleted.
It is lower once messages carry 12 calls, because journal 122 found that batches cost a saturated closed loop a tenth of its rate. No message changes.

## Measurement

`raftvec-bench peak --rows 1500000 --declare-tenants --aged-percent 0 --settle-s 3 --outages --phase-s 3` on an idle 32-core
virtual machine (AMD EPYC), before the cell index, with 1.59 shard requests per query. 720a2ef9 alternated with the new code three times. A
throwaway build switched the variants in one loaded cluster, in random order. The figure is the CPU of the socket and request threads, **with the search and the
writes**. The host delayed the first run of the new code by 232 s.

| Queries/s | Variant | µs per query | p50, ms | p99, ms | Cores of the load generator |
|---|---|---|---|---|---|
| 24,000 | Before | 567, 608, 558 | 2, 3, 2 | 10, 13, 8 | 4.7–5.0 |
| | New code without advice | 612, 546, 562 | 5, 2, 2 | 19, 16, 7 | 4.6–4.8 |
| | **New advice** | 512, 542, 525 | 8, 2, 4 | 27, 19, 21 | 3.8–4.4 |
| | A: and a client that always follows it | 521, 483, 500 | 8, 5, 5 | 23, 16, 17 | 3.6–3.9 |
| | A, always 8 ms | 512, 408, 408 | 14, 10, 10 | 89, 18, 18 | 2.7–3.6 |
| | A, read rounds on a common tick of 3 ms | 496, 488, 492 | 14, 6, 5 | 42, 17, 16 | |
| | A, linearizable reads first in their batch | 533, 458, 471 | 10, 5, 4 | 28, 21, 13 | |
| | A, peer requests wait 1 ms for each other | 525, 479, 462 | 12, 6, 6 | 35, 21, 24 | |
| | A, workers sleep 0.5 ms before they park | 533, 488, 483 | 8, 5, 5 | 23, 15, 15 | |
| | A, time slices of 1.6 ms | 525, 479, 488 | 12, 5, 4 | 32, 17, 18 | |
| 36,000 | Before | 494, 483, 467 | 4, 5, 3 | 59, 31, 16 | 5.6–5.9 |
| | **New advice** | 383 (8% refused), 389, 397 | 14, 8, 8 | refused, 61, 23 | 4.1–4.4 |
| | A | 442 (1% refused), 378, 386 | 18, 12, 10 | refused, 48, 25 | 4.0–4.5 |

At 36,000 queries/s the advice saves 18% of these threads' CPU, and 28% of the load generator's. **It costs 4 ms of median latency and about 8 ms at the
p99, and these runs do not show a higher valid rate**: neither build was driven to its limit, and no outage was run. We chose the CPU, because
without it 35,000 queries/s would take 17 of the 20 cores that a failed rack leaves, before any index work.

## Closed loops

We expected the client's limit of twice its latency, and the 12 calls, to protect callers that wait for each answer. **They did not.**
`raftvec-bench search --rows 20000 --concurrency 32 --phase-s 2` on three one-core nodes of a busy machine, alternating:

| Advice | Thousands of queries/s | Without advice, in the same series |
|---|---|---|
| 40 to 80%, 12 calls | 7.9, 7.0 | 17.3, 19.3 |
| 40 to 80%, 5 calls | 10.4, 9.9 | |
| 60 to 90%, 12 calls | 9.9, 7.6 | |
| 70 to 90%, 8 calls | 10.3, 7.3 | |
| 60 to 90%, 6 calls | 8.7, 7.8 | |
| **40 to 80%, 12 calls, and sequential callers exempt** | 12.3, 15.1, 13.9 | 12.4, 13.6, 13.6 |

No threshold helps, because a node cannot tell the two kinds of load apart. The client can: a read does not wait for a batch if one of the same task ended
within the last millisecond. An open loop of 9,000 queries/s on these nodes still batches: 176 and 177 µs per query against 218 and 221, with a median of 4.2 ms against 0.8.

The rule misses a closed loop that spawns a task for each read, or whose HTTP client takes longer between requests. **Clients and proxies of 0.3.0 lack it.**
With 128 callers the advice made no difference even without the rule. The old advice was not measured in this closed loop.

## Not adopted

| Option | Result |
|---|---|
| Clients that ignore their own latency | 3 to 7%. That limit also protects the closed loops that the client does not recognize. |
| ReadIndex shared by a pair of nodes | The tick and the wait above share the system calls as such a message would, and gained 0 to 4%. A node has under 1,000 rounds a second for all its peers, so few coincide. |
| Linearizable reads first, sleeping workers, longer slices | Under 5% each |
| Huge pages for the code, or for the heap | No difference beyond the noise of 20%, in two alternating trials each on the small setup |
| One call for all shards of a node | Not built. With 1.6 shards per query, two of them are rarely on one node, and decoding is 4 µs. |
| A socket protocol without HTTP/2 | Not built. It could save at most 13 µs in batches. |
| Wall time instead of the thread's CPU clock | Not built: 5 µs, and preemption would count as a tenant's load. |
| Fat LTO, one codegen unit, another allocator | Not measured. No function of the allocator exceeds 1% of the profile. |

The size estimate now reads a table instead of `prost_reflect`, and a response's length is computed twice less. They took 4 to 9 µs and 1 µs
in the profiles, and their gain is within the noise above.

## What remains

- The gate's own setup, nine one-core nodes, was not run.
- A filter is compiled three times: to validate it, to classify the read, and to search (about 3 µs in all).
- A lookup in the tenant table takes 3 to 8 µs of cache misses, and a text id 0.1 µs for `from_utf8_lossy`.
- A linearizable read passes through about eight tasks, and through the inline lane twice.
