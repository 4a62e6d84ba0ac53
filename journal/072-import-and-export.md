# 072: Import and export

## Bad input stores nothing

Writes are atomic only within one request and shard. Undoing a partial import would need the items
that it replaced, and a staging collection would need twice the memory. The file is therefore read
twice: once to check every row against its tenant's generations, and once to store it. The cost is
that a pipe is refused. The first pass took 1.6 to 2.1 s for 300,000 lines of JSON, about 480 MB.

Requests run concurrently, yet the last row of an id must win. Sequential lanes by hash would split
each tenant's rows into even smaller requests. Instead, rows are deduplicated within a chunk of up to
131,072, and a chunk starts after the previous one is acknowledged. Memory stayed under 500 MB.

## Exact round trips

Normalizing a unit vector again can change its last bits, so a cosine vector would have drifted with
each export and import. The store now leaves a vector alone if its norm is within float32 epsilon of
1. Values are written as the shortest decimal that identifies the float32, and payloads as raw text.

## Measurements

Three nodes and the command on one 8-core AMD EPYC virtual machine. 128-d, small payloads, three
replicas, release build. First version, one run each:

| Rows | Shards | Tenants | Import .npy | Export .npy | Export JSON Lines |
|---|---|---|---|---|---|
| 10,000 | 1 | none | 0.39 s | 0.07 s | 0.25 s |
| 300,000 | 1 | none | 5.8 s | 0.89 s | 1.2 s |
| 300,000 | 16 | none | 3.3 s | 1.1 s | 1.5 s |
| 3,000,000 | 1 | none | 204 s | 11.6 s | 23.4 s |
| 1,000,000 | 4 | 9,000, alternating | 33.8 s | 8.3 s | 10.9 s |

The 3 M import waits for three replicas that link on the same cores; the command used 35 CPU-seconds.
We expected export from many shards to be the worst case, because a scroll discards most of what each
shard returns. It was not. Many tenants were: they need no graph, yet loaded only 30,000 rows/s.

| Cause | Change | Before | After |
|---|---|---|---|
| 16 requests of 14 rows shared each fsync | Limit the bytes in progress, up to 256 requests | 14.9, 11.8, 13.2 s | 6.3, 5.6, 6.5 s |
| Export woke the formatting threads for each small page | Format 2 MiB at a time, and prefetch 16 tenants, not 8 | 4.7, 4.2, 3.4 s | 1.9, 2.0, 1.5 s |
| Each chunk of JSON grew a new 64 MiB buffer | Reuse it | 2.3, 2.2, 2.1 s | 1.9, 1.6, 2.1 s |

These are alternating runs with 300,000 rows of 9,000 tenants. The rows time the .npy import, the JSON
Lines export and the checking pass. A request still has one tenant, so a file that is sorted by tenant
needs the fewest requests.

The final version at 3,000,000 rows and one shard, one run: import 213 s from .npy and 240 s from 4.8 GB
of JSON Lines, of which the checking pass is 6.7 s; export 10.3 s and 19.1 s. Linking bounds the import.
An export of one tenant requests one page at a time, because each page names the start of the next.

## Files as users save them

A sample was rewritten in 49 ways. Line endings of CRLF, byte order marks, UTF-16 and blank lines give
the same items. Payloads are stored as typed. Ten forms are refused with their line and an excerpt:
among them NaN, numbers as strings, a JSON array, comments and bare CR line endings. None was misread.
An unknown field is an error, because `metadata` in place of `payload` would otherwise be lost.
