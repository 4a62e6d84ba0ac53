# 028: The index's time to full speed

## Problem

After ten seconds of downtime, a replica has about 40,000 rows to link, and every query scans them
meanwhile. Linking and delete repair cost 337 CPU-µs per replacement (journal 006). Earlier research
linked a row in 110 µs, without deletes, and puts the memory reads of one search at 9 µs.

The machine is that of journal 027. Identical runs on it differ by up to 40%, so small effects below
are not established.

## Work that a restart no longer causes

These follow from the code, and were not timed one by one.

- A load counted free slots as deleted, which started a full sweep after almost every restart. They
  now get a pass of their own, which finds nothing to repair.
- The score that widens the beam for unfamiliar queries (journal 013) is saved with the calibration.
  A restarted replica is as cautious as it was before, not twelve times more.
- A sweep ran at full speed and took one core for many seconds. It now advances with the writes.
  Slots are then freed later: after 1 M replacements of 1 M rows the index takes 311 MB instead of 290,
  of which 4 MB are the change masks.

## Linking

CPU-µs per row for a backlog of 28,800 rows on 3 M, in three alternating runs on four cores. Each row
includes the changes above it.

| Change | Runs | Kept |
|---|---|---|
| Incremental files (journal 027) | 191, 233, 212 | |
| Entry points in a contiguous copy, and only the nearest visited | 145, 193, 180 | yes |
| Prefetch of reverse edges, and a separate pass over the visited set | 174, 174, 155 | the prefetch |
| Backlog sorted by nearest entry point | 173, 187, 174 | no |

A second series, later:

| Change | Runs |
|---|---|
| Incremental files | 247, 243, 252 |
| All of the above, sorted by two entry points, with inlined lookups and branch-free pruning | 182, 172, 167 |
| Without the separate pass | 177, 150, 172 |
| Without sorting too | 193, 154, 169 |

With delete repair, one pair of simultaneous runs of 490,000 replacements gave 474 µs for the first
row of that table and 349 for the last. Pacing had deferred part of the second run's repair.

Against the code before journal 027, the net gain is small. One pair of simultaneous builds of 3 M rows
took 531 CPU-s before and 511 after.

## A write stall

In a backlog run at full speed, writes were refused for over 120 s after about 7.3 M operations, with
200,208 rows waiting to be linked. The likely cause: the sweep runs on one thread and fell behind until
enough slots were unused to start a migration, and the old table's unlinked rows count until a migration
nearly ends. An index test reproduces that count; the cluster run was not repeated. Shrinking now waits
until linking has caught up. The sweep can still fall behind, and a migration to a new center can
still start with a backlog.

## Wrong guesses

- **Sorting the backlog** should have let consecutive rows share cached nodes. It gained nothing, and
  was removed.
- **The starting point was a regression.** Vacant words and the branch for in-place reads had slowed
  linking, which both tables hide. The record lookup had stopped being inlined,
  and every expansion compacted its list first. At 1 M rows, the last row of the table
  was therefore no faster than the code before journal 027: 159 against 140 CPU-s to build, and 266
  against 255 µs per replacement. A search now treats a vacant word as an edge to the node itself.
  Six builds of 100,000 rows took a median of 9.1 s without that, 7.7 s with it, and 7.9 s originally.
- **Encoding with AVX-512** was slower than portable code, 700 to 860 ns per append and removal against
  520 to 660, because the compiler vectorized the rotation across blocks. AVX2 gains about 10%.

## What remains

Half of the time in `expand_beam` is spent in the prefetch instructions themselves, which suggests
address translation, not bandwidth. Fewer pages per search would need slots ordered by locality.

After churn at 1 M rows, a search for a row's own vector missed 154 and 224 of 99,611 rows, against 125
and 126 before these changes; after the 3 M builds, 248 against 132 of 300,000.
Recall after churn was 0.963 to 0.976, against 0.969 to 0.976. The cause is not known.
