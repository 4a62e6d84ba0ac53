# 1661: The proxy's CPU time, and axum's layers

## Problem

The proxy took 215 to 280 µs per query at 2,000 queries/s. The gate is 140.

## Profile

One core, 3,000 queries/s of 768 dimensions, on a busy machine and without LTO; one run of 280 µs per query.

| Part | µs |
|---|---|
| System calls, with the loopback delivery and the wake-up of the receiver | 64 |
| axum and tower | 52 |
| JSON, of which 30 are the vector's 17-digit numbers | 52 |
| Client library, protobuf, h2 | 48 |
| hyper and tokio | 34 |
| Sessions, tokens and the rest | 30 |

A request passed nine `from_fn` or `map_response` layers. Each clones the boxed service inside it, which clones all the others, and
boxes its future. The steps are now functions that take the next step as a closure, in one layer for a node and one for the proxy.
The layers for draining and for the session token remain.

## Measurement

A proxy on one core of an idle 32-core virtual machine (AMD EPYC), 64 keep-alive connections with Poisson arrivals, 300 rows, no TLS.
A third of the queries had k = 40 and payloads, and a fifth no token. Three alternating runs of 2.5 s. **The new build had five layers.**
The final one, with three, was not measured there.

| Dimensions | Queries/s | µs before | After | Mean latency before, ms | After |
|---|---|---|---|---|---|
| 128 | 2,000 | 266, 249, 232 | 236, 233, 221 | 1.9, 0.9, 0.8 | 0.9, 0.8, 0.8 |
| 768 | 2,000 | 274, 274, 263 | 278, 242, 246 | 1.1, 1.1, 1.2 | 1.2, 1.4, 1.0 |
| 128 | 6,000 | 156, 167, 162 | 163, 155, 155 | 5, 21, 47 | 3, 1, 2 |
| 768 | 6,000 | 167, 212, 165 | 166, 163, 163 | 19, 382, 60 | 11, 3, 7 |

We expected 15%, and got about 6%. At 6,000 queries/s the core is nearly full either way, because batches shrink when there is time, so the gain
shows as latency. **The gate is missed.**

## Roofline and what remains

At a low rate a query wakes the proxy twice, and takes two reads, two writes and two calls of `epoll_wait`. That is about 65 µs here, and
each wake-up starts with cold caches, which costs about the 70 to 100 µs between the two rates. With the vector, the floor at 2,000 queries/s is near the gate.
Reaching it would take fewer wake-ups, that is a delay in the proxy itself, which only saves CPU while the core has time to spare.
