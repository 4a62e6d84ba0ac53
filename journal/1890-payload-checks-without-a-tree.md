# 1890: Payloads are validated and compared without a tree

A node with `RLIMIT_DATA` of 512 MiB and 150 MB of data aborted under eight concurrent upserts, each with a payload of 1 MB that held 60,000 small
objects. A string of that size did no harm. `check_payload` built a `serde_json::Value` of about 70 times the text, and the request reserves 4 times.
The comparison of embedded fields (journal 1850) built two such values in apply, and aborted a follower with 384 MiB on a backfill of one item.

## Validation

An edit checks its result in apply, so the accepted payloads and the errors must stay the same.

| Option | Verdict |
|---|---|
| Reserve 70 times the text | Refuses writes that need no such memory, and apply reserves nothing. |
| `IgnoredAny` or `RawValue` | They skip the checks of depth, number range and surrogates. |
| **A visitor that builds nothing** | Chosen. The same parser calls it, so errors and their positions are the same. |

`Value` has one special case: a nested object whose first key is the library's reserved key stands for the JSON in its string. The visitor repeats it.

## Comparison

| Option | Verdict |
|---|---|
| Require equal texts above 64 KiB | Two values of that size still take 9 MB, and a client that reformats large fields is always skipped. |
| Recursion over `RawValue`s | Scans the text once for each level, up to 128 times. |
| **A BLAKE3 digest of each value** | Chosen. One pass, which holds only the keys of the open objects. |

## Measurement

Seeded property tests compare both with the code that used `Value`, in 20,000 cases each. On the payload above, the counted peak of allocations is
under 1 KiB for validation and under 16 KiB for a comparison. In one run each of an optimized development build, the node survived the upserts with a
resident peak of 290 MiB (28 of 40 accepted, the others refused with 429 or 503), and the backfill did not raise the follower's peak.

## Names that match every payload

A job that named `meta.title`, as filters do, sent `null` for it, which matched every payload and attached an outdated vector. An entry whose values
are all null, or that has a null under a name with `.` or `[`, now matches nothing, so the version decides. A mistyped name beside a correct one
cannot be told from an absent field.

## Open

Memory still grows with the number of keys in one object, by an estimated 80 to 110 bytes for each key and map: in the digest, in the map of
top-level fields, and in an edit. Apply does not reserve it. That is about 10 MB for each map of a payload of 1 MiB with the shortest keys. It is not measured.
