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
