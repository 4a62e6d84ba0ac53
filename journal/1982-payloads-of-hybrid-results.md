# 1982: Reading payloads only for the results of a hybrid query

## Problem

On several shards the router ranks, so each shard returned the payloads and vectors of all its candidates. Above 63 MiB from one shard, a gRPC or Rust query failed. HTTP repeated it without payloads, and read them from a later state.

## Design

A shard knows the size of its candidates' data without reading it. Above a threshold it returns only ids and versions, names its log position and the projection, and retains that view for 500 ms. After ranking, the router sends
a `Get` with that position to each such shard that has a result, first to the replica that answered.

A replica without that state returns no item. The router then repeats the whole query with twice the retention, until its deadline. It also compares the versions. Nothing new is stored, and prefetches already need cluster version 4.

| Event between the two requests | Effect | Tested |
|---|---|---|
| A delete, an upsert or an edit | None: the view is retained | Deletes and upserts, in the store |
| The replica fails, restores a snapshot or declines the view | Another one answers if it is at that position. Otherwise the query is repeated. | A lost view, with a scripted cluster |
| A move, a dropped generation or a purge | The same as for [the views of statistics](1740-statistics-across-shards.md) | No |

## Threshold

Three nodes, four shards, two exact prefetches of 40, RRF and 10 results over HTTP. CPU time of all nodes per query in µs, three alternating runs on a busy 32-core virtual machine. The results were equal. The new build had a threshold of 64 KiB.

| Payload | About per shard | One round | New build |
|---|---|---|---|
| 600 B | 25 kB | 1,446, 1,649, 1,252 | 1,937, 1,440, 1,443, also in one round |
| 2 kB | 80 kB | 1,729, 1,598, 1,581 | 2,044, 1,975, 2,029 |
| 8 kB | 320 kB | 1,779, 1,712, 1,619 | 1,855, 2,004, 1,966 |
| 32 kB | 1.3 MB | 3,709, 3,132, 3,076 | 2,559, 2,137, 2,359 |

I had guessed that a request costs as much as 64 KiB, and was wrong: always taking two rounds would add a quarter. The threshold is 512 KiB, between the last two rows. A real network, or payloads on disk, would favor a lower one.
