# 022: HTTP API

## Problem

Existing Python code should work unchanged, so the HTTP API follows Qdrant's shapes. Qdrant has
more options than raftvec, and ignoring the wrong one gives a wrong result with status 200.

## Decisions

- Request types deny unknown fields. A Qdrant field is implemented, ignored because it only tunes
  speed, or refused by name. A misspelled `filtre` is an error, not an unfiltered query.
- Each request runs in a client `Session`, so HTTP has no routing or token logic of its own.
- Qdrant's `PUT points/vectors` attaches a vector unconditionally, which can attach an embedding of
  outdated text. Here it requires the item's `version`. The cost is that the stock client's
  `update_vectors` is refused.
- The write id is a hash of `Idempotency-Key`, target and body. With the key alone, reusing a key
  for another batch would acknowledge that batch and store nothing.
- The default timeout is 4.5 s, so that a refusal arrives before qdrant-client's 5 s timeout.

A one-off script made 26 ordinary calls with unmodified qdrant-client 1.21.0 against three nodes
(collections, uploads, queries, filters, shard keys, named vectors). All succeeded.

## HTTP against gRPC

Release build, three local nodes, one shard of 1,000 items with 200-byte payloads, one request at a
time, three alternating runs of 0.6 s. The machine's load average was about 100 on 32 cores, so the
table gives the CPU time of all three nodes per request, in ms, and only the ratios are meaningful.
JSON numbers were printed as doubles, as Python sends them.

| Request | gRPC, 128-d | HTTP, 128-d | gRPC, 768-d | HTTP, 768-d |
|---|---|---|---|---|
| Upsert 1 | 3.2-3.7 | 3.6-5.0 | 4.4-4.9 | 4.7-5.6 |
| Query, k = 10 | 1.3-1.5 | 1.2-1.4 | 1.8-1.9 | 2.1 |
| Query, k = 1,000 | 2.1-2.6 | 2.7-3.2 | 3.6-3.9 | 4.4-4.7 |
| Upsert 1,000 | 17-56 | 47-68 | 65-128 | 219-291 |
| Scroll 1,000 with vectors | 2.9-3.4 | 9.1-10.0 | 6.9-7.9 | 44-53 |

Small requests cost about the same. The gap is in vectors as text, and the largest in absolute
terms is a bulk upsert. Its parser alone, in ns per value (minimum of 41 passes; the same in three
runs):

| Parser | ns |
|---|---|
| serde_json skipping a raw value, without conversion | 38 (57 in one run) |
| Raw value, split at commas, `str::parse` (first version, used for the table above) | 76 |
| serde_json straight into `Vec<f32>` | 58 |
| Raw value, then `fast_float2::parse_partial` | 60 |

The guess that splitting and `str::parse` would beat serde_json was wrong. The last option was
chosen: it is nearly as fast as one pass, and its errors name the item's id. It saves about 12 ms of
a 768-d batch; the effect on a whole request was not measured. Most of the gap remains. A profile of
the whole run was led by memory copies and page initialization, which fits a body five times the
size of the packed vectors. Bulk loads and exports should use gRPC.

## Bugs found by tests

- `{"must": [{"has_id": null}]}` in a delete removed every item. Null fields counted as absent,
  which left an empty nested filter. A null condition is now refused.
- A query in a generation with a non-ASCII name returned 500, because a header value made from a
  `str` must be ASCII.
