# Qdrant's gRPC API

## Problem

Qdrant's Go, Java, .NET and Rust clients speak only gRPC, so they could not connect. 80 of the 435 cases of qdrant-client's
`tests/congruence_tests` failed at their first gRPC call.

## Options

| Option | For | Against |
|---|---|---|
| Typed handlers behind the service traits of `qdrant-client` | No JSON | A second parser for filters, formulas, BM25 options and collections, which would drift. The traits take and return whole decoded messages: a response of 60 MiB of `[0,0,...]` becomes 1.7 GB of `Value`, and tonic encodes it on the connection's thread. tonic also decompresses after admission has charged the compressed size. |
| Translate each call to an HTTP request, and its JSON response back | Nothing is written twice | Every float is formatted and parsed, in both directions |
| **Translate to JSON, except for dense vectors and returned points** | The same routes, with keys, tenants, tokens, admission, the pacing of retries and the refusal counters. The bulk of the bytes stays binary. | An error names a field as REST does. Filters and payloads pass through JSON. |

The third is built. It takes the messages from `qdrant-client`, and not the service traits. The JSON has `[index]` for a dense vector.
A response is encoded one point at a time into the reserved chunks of an HTTP response. An outer layer turns any error into a status.

## What was not obvious

- **Map order.** Go and Rust encode a map in a random order, so the bytes of a retry differ. An idempotency key that covered the
  bytes, as over HTTP, would apply the retry again. It covers the translation, whose keys are sorted.
- **NaN.** `serde_json` writes it as null, which means "absent". A NaN bound would have widened a delete's filter. It is refused.
- **Unknown variants.** A newer client's condition decodes as an empty `oneof`. That is refused too. An unknown plain field cannot be
  detected: the length of the re-encoded message also differs for Python's map entries with default values.
- **TLS.** `qdrant-client` turns on ring in tonic, whatever its features. tonic then prefers ring, and rustls has no default provider.
  The process installs aws-lc first.
- **Memory.** The crate has no descriptors, so the estimate before decoding cannot tell a message from a string. It charges
  every length-delimited field, and every byte that could end a varint. One rate for all made a 768-d query a large request, so a table of
  field numbers gives ids, vectors and payloads a lower one. The first guess for those, 384 bytes, was too low: 50,000 empty points
  allocated 26 MB against 20 MB reserved. The other eleven requests of `request_memory` reserve 1.2 to 10 times what they allocate.
- **gzip** is inflated in steps, on a blocking thread, and each step is reserved first. HTTP shares that.

Nothing new is stored, so moves, backups and upgrades do not see this API. A node of this release serves it at any cluster version.

## Cost

`measure_http`: the CPU time of three nodes for each sequential request, in ms, as the median and range of three runs. The nodes and the client shared
two cores of a busy 32-core virtual machine, and the time includes the nodes' background work, so only large differences count.
The native client routes by itself, whereas the other two go through one node.

| Request | Native | HTTP | Qdrant's gRPC |
|---|---|---|---|
| 128-d query 10 | 0.9 (0.8–0.9) | 0.7 (0.7–1.4) | 1.4 (1.3–1.6) |
| 128-d query 1000 | 2.9 (2.5–2.9) | 3.3 (2.3–3.8) | 3.6 (3.1–3.7) |
| 128-d scroll 1000 | 6.8 (6.3–7.6) | 12 (11–12) | 9.2 (8.9–10) |
| 128-d upsert 1 | 4.2 (3.4–4.8) | 6.5 (5.3–7.4) | 6.1 (5.9–7.4) |
| 128-d upsert 1000 | 54 (51–71) | 84 (80–94) | 98 (93–111) |
| 768-d query 10 | 1.4 (1.2–1.8) | 1.4 (1.3–2.0) | 1.8 (1.5–2.0) |
| 768-d query 1000 | 3.1 (2.7–3.2) | 3.6 (3.3–4.3) | 4.0 (3.4–4.4) |
| 768-d scroll 1000 | 16 (12–17) | 40 (39–43) | 20 (19–21) |
| 768-d upsert 1 | 5.0 (3.1–5.1) | 7.4 (4.7–9.0) | 6.7 (4.7–8.0) |
| 768-d upsert 1000 | 187 (168–223) | 432 (303–443) | 356 (273–385) |

Qdrant's gRPC halves the cost of reading 768-d vectors, and costs 16 to 18% more than HTTP for a batch of 128-d vectors, where the translation of ids and
payloads outweighs the floats. The order for small queries is not settled. With Python's client and one node, a 768-d query with ten payloads
took 1.5 to 1.8 ms over gRPC and 2.0 to 2.3 ms over HTTP (three alternating runs of 1,000). No profile was taken, and nothing was tuned.

## qdrant-client's suite

Cases passed, of 435. Some draw random filters, so the count varies by a few between runs.

| Build | Passed |
|---|---|
| Before | 88 |
| With gRPC | 105. Most other cases with gRPC then stopped at a missing feature. |
| With batches, facets, order, the average vector, and the new filters | 166 |
| With aliases, `discover`, `context`, the other strategies and `lookup_from` | 199 |
| With a facet restricted to its declared type | 202 |
