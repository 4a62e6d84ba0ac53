# 087: Large deletes, and writes beside a backfill

## Problem

Journal 066 left two ways for one tenant to delay another's writes. A large deletion stopped the shard
for up to 0.4 s, and a backfill raised the write p99 to over 100 ms.

## Deletes

Spreading a deletion over several log entries would give up its atomicity. Marking only the tenant as
dead would put a second check into every read, and a new state into snapshots and digests. Neither was
built. Apply still marks every row, and defers all else, because everything else checks liveness:

- The id map keeps the dead entries, and each later batch cleans one of its 256 partitions.
- The vector index gets the dead rows 4,096 at a time, mostly from maintenance threads.
- Other threads free a dropped tenant's index and the replaced segments.

That did nothing for a tenant deletion, although it took only 25 to 34 ms of CPU for each million rows
in a single process. A profile showed its parallel passes on threads named `index-0`. The rayon pool
starts at its first use, and its threads inherit the caller's name and priority. The first caller was an
index thread, so deletions, compaction copies and later restores all ran at background priority. The
binary now starts the pool itself. Skipping the rows of a segment that dies whole halved the CPU time.

`raftvec-bench operations --rows 3000000 --phase-s 1`, 128-d, one run each, in ms. Three nodes and the
load share an 8-core AMD EPYC VM.

| Build | Delete 1% | Delete 10% | Delete the tenant | Write p99 beside the backfill |
|---|---|---|---|---|
| Before | 52 | 148 | 211 | 71 |
| Deferred cleanup | 33 | 29 | 250 | 87 |
| And the pool's priority, and whole segments | 25 | 52 | 144 | 195 |
| And the exemption below | 20 | 43 | 95 | 41 |

One more run of the last design ended without a report, and its error message was overwritten. The
scenario needs 17 GB of disk, which is about what was free then. The run in the table had 23 GB.

## Backfill

A single upsert waited in the link throttle behind a write of 1,000 vectors. A higher limit for small
writes would let them starve large ones, and a fixed allowance per second would let the backlog grow
where linking is slower than that. Small writes therefore skip the wait on a credit that the other
writes earn, one vector for eight.

## What remains

- A tenant deletion still takes time in proportion to the shard's rows.
- The first count on an undeclared key parses every payload, which takes about 0.4 s at 3,000,000 rows.
- Dead slots beyond a tenth of a table count as backlog. Deleting much more than that by a filter may
  therefore slow all of a shard's writers until the sweep ends. That was not measured.
