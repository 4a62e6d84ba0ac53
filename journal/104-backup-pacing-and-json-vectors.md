# 104: Pacing backups, and vectors as JSON

Both were measured on an 8-core AMD EPYC virtual machine, with release builds without LTO. Each cell
lists three alternating runs.

## Backups filled the link's queue

A backup or restore kept up to eight ranges of 20 MiB in flight. Snapshot transfers were already
paced (036), so a nightly backup could do to queries what a rack restart no longer can.

| Option | Verdict |
|---|---|
| A rate flag | Not built. The default would still be wrong, and 036 shows that no fixed rate suits two links. |
| The transfer's window over whole blocks | Not built. One 1 MiB block takes 34 ms at 250 Mbit/s, which exceeds the window's 10 ms target. |
| Unary calls for parts of blocks | Not built. The node would have to keep incomplete blocks between calls, and expire them. |
| One bidirectional stream for each file, in chunks that the transfer's window admits | Chosen. The stream owns the incomplete block, and both directions use the same two types. |

The command probes on a second connection. The admission layer buffers whole request bodies, so the
`Backup` service moved outside it, and now checks the caller's role before it reads any message.

One node and the command ran in two network namespaces, with TLS, CUBIC, and `tc tbf` (200 ms of
buffer) in a router between them. The collection had 200 MB of payloads. One client queried another
collection across the same link, with 5 ms between its requests, so a p99 is near the maximum of 40
to 510 samples.

| Link | Command | Seconds, before | Seconds, paced | Query p99 ms, before | Query p99 ms, paced |
|---|---|---|---|---|---|
| 250 Mbit/s | backup | 7.04, 7.05, 7.07 | 7.07, 7.04, 7.08 | 140, 140, 140 | 13, 13, 13 |
| 250 Mbit/s | restore | 7.42, 7.36, 7.39 | 7.46, 7.34, 7.42 | 140, 140, 140 | 13, 14, 13 |
| 1 Gbit/s | backup | 1.92, 1.85, 1.86 | 1.88, 1.84, 1.88 | 36, 37, 36 | 14, 16, 14 |
| 1 Gbit/s | restore | 2.31, 2.17, 2.26 | 2.21, 2.16, 2.16 | 36, 36, 36 | 14, 14, 13 |
| 40 Gbit/s | backup | 0.38, 0.35, 0.36 | 0.40, 0.48, 0.42 | 12, 15, 17 | 16, 15, 13 |
| 40 Gbit/s | restore | 0.67, 0.75, 0.80 | 0.72, 0.72, 0.81 | 15, 14, 4 | 13, 14, 14 |

The costs: a backup that no link limits takes 5 to 37% longer. And the window holds the queue at its
target, so the median query during a 1 Gbit/s restore rose from 3-6 ms to 9 ms. A path with a long
round-trip time was not measured.

## HTTP scroll cost six times gRPC

CPU ms of three nodes for a scroll of 1,000 x 768-d (`--example measure_http`). gRPC took 6 to 12 ms.

| Change | Before | After |
|---|---|---|
| Send the response in chunks of 64 KiB | 52, 53, 47 | 49, 43, 51 |
| A formatter for vectors, one loop | 47, 48, 50 | 37, 39, 36 |
| Both | 47, 48, 50 | 35, 36, 37 |
| The formatter in three passes (kept) | 37, 46, 46 | 30, 32, 33 |

The first guess was wrong. A profile of the whole example was led by page zeroing, which I attributed
to the growing response buffer. Chunks gained next to nothing, so they were removed. A profile of
scrolls alone gave 34% to float formatting and 23% to `memmove`, which is called for each number and comma.

Nearly all values of an embedding have a magnitude between 2^-13 and 1. There the shortest decimal
needs only 64-bit products, and a comma, a sign and the digits fit one 16-byte store. Other values
take the library's path. The text is unchanged: an ignored test compares all 112 million positive
values in and around that range with `serde_json`. A fixed number of digits would be simpler, but
0.1 would come back as 0.100000001.

HTTP now costs 3.4 to 3.8 times gRPC at 768-d, and 2.3 to 2.5 times at 128-d. The formatter is still 58%
of the profile. SIMD could reduce that, but bulk reads have gRPC and `raftvec export`, so this path
does not justify kernels of its own.
