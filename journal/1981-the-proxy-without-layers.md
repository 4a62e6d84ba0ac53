# 1981: The proxy with one axum layer

## Problem

The proxy took 221 to 278 µs per query ([journal 1661](1661-http-layers.md)). The gate is 140. **It is still missed.**

## Method

A proxy on one core of a 32-core virtual machine with a load of 50 to 90, without TLS. 32 keep-alive connections sent 2,000 Poisson queries/s of 128 dimensions to 300 rows. A third had a
filter, k = 40 and payloads, and a fifth no token. The figure is the process's CPU time in 3 s.

## Profile of a6428ad0

One run of 309 µs per query, with `perf` running.

| Part | µs |
|---|---|
| Kernel: two writes, two reads, `epoll_wait` | 105, of which 38 wake the receivers |
| axum's router and layers, with admission and authentication | 49 |
| The client library, with protobuf | 47 |
| JSON and the plan | 37 |
| The request's context | 10 |
| hyper, h2, tonic and tokio | 61 |

## Change

The session token is added where refusals are counted, and parsed once instead of twice. Draining is a step of the connection's service. The two query routes are no longer nested, which had rewritten the URI in two further
layers. Other routes stay nested, because an idempotency key's id is derived from the rewritten URI.

| | Before | After |
|---|---|---|
| The time around the handler, over the handler's, in one profile each | 0.50 | 0.36 |
| µs per query, four alternating runs | 269, 258, 265, 213 | 261, 259, 229, 220 |

That is about 4%, and within the noise of the totals. The second build also has Qdrant's gRPC API and compressed bodies. The change stays because it removes two layers.

## What stands in the way

The kernel takes a third, about 80 µs of 240, and only a delay in the proxy could share its calls at this rate. That exceeds the target of 70. The gate leaves 60 µs for user space, which takes 160 in a flat
profile. [A profile-guided build](1980-what-a-query-costs-outside-its-search.md#profile-guided-optimization) reached 173 to 199 µs. The rest would need a path for queries without axum, hyper's HTTP/2 client and the general client
library, that is a second implementation of routing, sessions and admission.
