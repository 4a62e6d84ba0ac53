# 058: Multiplexed streams

## Problem

With 16 rows in the shard, so that the search is almost free, a query cost the servers about 143 µs
of CPU and 3.3 TCP segments. The budget for everything outside the index is 5 to 8 µs.

The floor is one decode and one encode per query, estimated at 2 µs. Everything else (system calls,
wakeups, HTTP/2 headers, a task per call) is a cost per message, and shrinks only if queries share
messages.

All figures are from an 8-core AMD EPYC virtual machine on a shared host, without LTO. The same
binary varied by up to 35% between runs.

## Unary calls against a stream

`experiments/unary-calls`: a busy wait of 25 µs in place of the search, 64 queries in flight, four
cores for each side, three alternating runs. Both rows run queries on the runtime's threads (059).

| Transport | Server CPU beyond the 25 µs | Client CPU | Queries/s |
|---|---|---|---|
| Unary, four connections | 36.5, 36.4, 33.2 µs | 60.7, 57.2, 56.9 µs | 57, 57, 60 k |
| **One stream** | 12.1, 13.1, 13.0 µs | 11.5, 12.4, 11.2 µs | 80, 76, 76 k |

A protocol of our own over TCP was not built. HTTP/2 did not appear among the top 60 symbols of the
stream's profile, and gRPC keeps one port, one TLS setup and stubs for other languages.

## Design

- **No timer.** The sender yields once before it takes a batch. tokio runs a woken task next, so
  without the yield it would run right after the first caller.
- **Refusals stay exact.** Nothing is sent until the node has accepted the stream. A node that stops
  names the last call that it started. Only a sent and unanswered call has an unknown outcome.
- **No head-of-line blocking on the wire.** Requests over 32 KiB stay unary. The size of a response
  is not known in advance, so large ones are sent in fragments between the others.
- **Opaque bytes.** Each caller encodes and decodes on its own task, and one malformed request does
  not end the stream.

## Results

`raftvec-bench search --rows 16 --phase-s 3`, each node and the load generator on two cores, three
alternating runs. The generator was the bottleneck in every run. The first row's server also has the
older index and peer transport.

| Server and interface | Server CPU per query | Generator CPU | Queries/s |
|---|---|---|---|
| Before, unary | 143, 139, 148 µs | 63, 57, 64 µs | 31, 35, 31 k |
| After, `--interface unary` | 95, 116, 104 µs | 64, 75, 70 µs | 31, 27, 28 k |
| After, stream | 25, 30, 29 µs | 22, 27, 24 µs | 88, 73, 82 k |
| The same, `--token-percent 100` | 16, 18, 16 µs | 16, 24, 20 µs | 124, 82, 99 k |
| The same, `--token-percent 0` | 31, 27, 35 µs | 23, 18, 23 µs | 77, 86, 73 k |

By profile, the store takes about 7 µs of a token query, which leaves about 9 µs for the request
path: **just over the budget with tokens, and about 20 µs with the default fifth of reads without
one** (060). No symbol but the allocator exceeds 4%. A request is decoded on one core and freed on
another, and the allocator's share is about a seventh. Decoding on the worker would avoid that, but
the fair queue needs the tenant first. About half of the generator's time is the client's.

## Smaller changes

| Change | Gain |
|---|---|
| `FuturesUnordered` reschedules its task after polling all its futures, which wakes another thread. The server's set now holds one future that never wakes | At `--query-rate 2000`: 231, 244, 234 µs to 196, 204, 205 µs per query. One unary run took 262 µs |
| The client polls its attempts directly, for the same reason, and reads replica state without locks | Not separated from the noise |
| The server boxes the request, so that nested futures do not each hold a copy | None measurable: 16.1 and 17.7 µs against 13.1 and 17.7 µs |

At 2,000 queries/s nothing shares a message, and thread wakeups dominate the profile. The median
latency there is 0.42 ms on the stream and 0.51 ms with unary calls.

## Open

One task decodes and encodes all calls of a stream. That bounds one client's rate to one node, and
large responses to one tenant can delay another tenant on the same stream.
