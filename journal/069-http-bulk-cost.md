# 069: The cost of bulk HTTP requests

## Problem

Bulk HTTP requests cost 2 to 7 times gRPC's CPU (022). The largest gap in time was an upsert of
1,000 x 768-d, a body of 16 MB.

All figures are from release builds without LTO, on 16 cores of an AMD EPYC virtual machine with a
load average of 20 to 85. Each cell lists three runs; versions alternated.

## Parsers

`experiments/json-vector-parsing`, in ns per value:

| Method | ns |
|---|---|
| serde_json skipping a raw value | 32, 50, 55 |
| That, then fast-float2 (the product before) | 63, 84, 91 |
| serde_json straight into `f32` | 74, 86, 66 |
| serde_json straight into `f64` | 67, 77, 54 |
| sonic-rs into `f32` | 39, 42, 35 |
| fast-float2 alone: the lower bound | 22, 27, 26 |

Skipping a number costs more than converting it. 022 missed that the skip repeats: a named vector is
a raw value inside a raw value, and in the `batch` form it is three deep.

sonic-rs would have meant porting every request type and its error messages, and stays 1.3 to 1.8
times above the bound. Instead, one `memchr` pass cuts long lists of floats out of the text that
serde_json sees, and vectors and payloads are read from the original text.

## Gain

CPU ms of one node to receive, parse and validate 1,000 x 768-d. The request names a shard key that
the collection refuses, so nothing is replicated.

| Form | Before | After |
|---|---|---|
| `points`, unnamed vector | 71, 81, 105 | 44, 44, 31 |
| `points`, named vector | 122, 152, 154 | 45, 50, 46 |
| `batch`, named vector | 157, 183, 196 | 39, 35, 34 |

CPU ms of three nodes for whole requests, one at a time, background indexing included
(`cargo run --release --workspace --example measure_http`):

| Request | HTTP before | HTTP after | gRPC |
|---|---|---|---|
| 768-d, upsert 1,000 | 211, 274, 268 | 141, 199, 203 | 178, 163, 142 |
| 128-d, upsert 1,000 | 76, 71, 71 | 76, 44, 39 | 87, 56, 24 |
| 768-d, upsert 1 | 4.3, 6.2, 5.9 | 6.6, 6.5, 6.0 | 5.9, 5.4, 5.2 |
| 768-d, query, k = 10 | 1.2, 2.0, 2.6 | 2.3, 2.0, 1.8 | 2.3, 2.1, 1.9 |
| 768-d, scroll 1,000 with vectors | 39, 46, 48 | 46, 47, 46 | 6.9, 7.5, 7.3 |
| 128-d, scroll 1,000 with vectors | 9.1, 12.7, 11.7 | 11.5, 10.6, 10.2 | 4.7, 4.0, 3.1 |

## What failed

Two guesses about the scroll were wrong, and both changes were reverted. Writing to a plain `Vec`
instead of axum's buffer is in the "after" column. Also reserving the whole buffer gave 48, 45 and
46 ms. A profile is led by shortest-digit float formatting and by memory copies. That gap of six
times remains, and exports should use gRPC. Large responses are now formatted off the async workers.
