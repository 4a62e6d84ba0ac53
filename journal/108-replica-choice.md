# 108: Replica choice and batching on 144 machines

## Problem

In the second full-size run (journal 107), the largest tenant had a p99 of 55 to 70 ms without any
failure. Each of its queries waits for the slowest of 16 shards. Its 48 nodes each got about 1,000
calls/s, but a call cost between 206 and 1,233 µs of CPU, depending on the machine. The count of requests
in flight hardly shows that difference, because a round trip of 3 ms dominates it.

## Method

A reload takes six minutes, so I built a throwaway client whose settings change between phases of 5 s,
and sent queries to one loaded cluster. A node and a load generator had been lost during that load. The
cluster therefore held 140 M rows, took no writes, and got 90% of the rates below. Each cell is one phase:
p50 and p99 of the largest tenant, in ms.

| Queries/s | Clients of that tenant | Batch delay, ms | Replica choice | Hedge after | p50 / p99 |
|---|---|---|---|---|---|
| 25,000 | 1 | As advised | In flight | 4 means | 26 / 53, 24 / 60, 20 / 45 |
| | | 0 | In flight | 4 | 23 / 52 |
| | | 2 | In flight | 4 | 18 / 47, 15 / 36 |
| | | 4 | In flight | 4 | 19 / 47 |
| | | 2 | Times latency² | 4 | 16 / 39, 14 / 31, 14 / 32 |
| | | 2 | Times latency² | 2 | 16 / 42 |
| | | 1, 2, 4 | Times latency⁴ | 4 | 14 / 41, 14 / 33, 16 / 34 |
| | | 2 | Times latency⁴ | 6 | 13 / 30 |
| 25,000 | 9 | As advised | In flight | 4 | 15 / 44 |
| | | 0 | In flight | 4 | 13 / 38 |
| | | 0 | Times latency² | 4 | 10 / 30 |
| | | 0 | Times latency² | 2 | 10 / 46 |
| | | 4 | Times latency² | 4 | 15 / 30 |
| 38,000 | 1 | 3 | Times latency⁴ | 4, 6, 20 | 18 / 48, 19 / 53, 19 / 49 |
| 50,000 | 9 | As advised | In flight | 4 | 29 / 230 |
| | | As advised | Times latency² | 2, 4, 20 | 52 / 310, 25 / 140, 34 / 190 |
| | | As advised | Times latency⁴ | 4, 8, 20 | 42 / 200, 44 / 160, 42 / 220 |
| | | 10 | Times latency⁴ | 20 | 26 / 59 |

## Decisions

- **Weight the requests in flight by the square of the replica's latency.** By itself that lowered the
  p99 by 11 to 21% at 25,000 queries/s. The fourth power gained nothing more.
- **Advise batching from 200 messages per second and core, up to 10 ms.** It was 500 and 5 ms (089). The
  busy nodes were exactly at the old threshold, so they rarely batched.
- **Keep the hedge delay.** I expected earlier hedges to cut the tail. They added load and made it worse.
