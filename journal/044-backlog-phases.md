# 044: The phases of a backlog

## Problem

With one tenant, `backlog` took 4.5, 8.7 and 17 s in successive rounds (journal 026). The goal is
1.8 s. We did not reproduce that series. Our one run of the old code shared its cores with a build,
and took 26 s, of which 22 s were the download of 1,715 MiB. It showed four kinds of waste:

- The replica loaded its outdated snapshot beside the download.
- Its index workers then copied that index into new memory and worked on it.
- The download could not be mapped and verified as it arrived, because the old state took the memory.
- Other runs showed a save starting during the catch-up (journal 041).

## Changes

The response to a replica's announcement now has the leader's first log index. If entries are
missing, the replica waits for the offer and never loads its own snapshot. Without a response in
50 ms, or if the download fails or the leader changes, it loads as before. Index workers skip a
replica that downloads.

Raft believes that the local commit position is applied, and may queue further entries before the
installation. They are skipped, since the snapshot covers them. If Raft then ignores the snapshot,
the instance restarts, so no read, save or campaign uses the empty state.

**The first design restarted Raft** on the published download, to reuse the repair path. It passed
the tests, but a real run downloaded twice: the restart failed the leader's open offer, and its next
offer named a newer snapshot.

**The outdated index is evicted from the page cache** before the download. The receiver spent about
6 CPU-s on 1,479 MiB, and we suspected the first touch of new pages. A script that writes 1,040 MiB
took 1.49, 1.45 and 1.60 s, against 0.77, 0.74 and 0.72 s after it evicted 720 MiB. On a busy 32-core
machine the two were indistinguishable, at 0.7 to 2.4 s.

In a cluster the gain is small. Three alternating backlogs of 800,000 operations on 1,000,000 rows
served after 0.88, 1.25 and 1.34 s, against 1.00, 1.34 and 1.40 s for a build a few commits older.

## The planner

At 3,100,000 x 768-d, a 10 s outage transferred 3.4 GB to an intact disk. By the planner's formula,
linking those rows takes just longer than both 4 s and the transfer.

- **Allowing twice the transfer's duration was wrong.** With a low measured disk rate it replayed the
  1,000,000 operations. The replica served after 2.7 s, but scanned 947,000 unlinked rows in each query:
  p99 was 154 ms, and full speed took 86 s. This also rules out replaying first and adopting the index
  later, which journal 033 suggested.
- **A replay may now reach full speed 5 s later than a transfer.** Only a unit test covers the 768-d case.

## Results

`raftvec-bench compare backlog backlog backlog restart empty-disk --repetitions 1`: 3,000,000 x 128-d,
three nodes and the load generator on the 8 cores, before the eviction was added. All runs are valid.

| Recovery | Serve, s | Download | Restore | Log | MiB | Full speed, s | Query p99, ms |
|---|---|---|---|---|---|---|---|
| First backlog | 3.80 | 3.13 | 0.25 | 0.32 | 1,479 | 6.2 | 20 |
| Second | 2.81 | 2.06 | 0.41 | 0.30 | 1,975 | 4.4 | 17 |
| Third | 3.38 | 2.83 | 0.35 | 0.13 | 2,043 | 6.0 | 22 |
| Warm restart | 0.71 | | 0.44 | 0.21 | | 2.7 | 15 |
| Cold restart | 1.37 | | 1.21 | 0.11 | | 4.4 | 10 |
| Empty disk | 4.21 | 3.72 | 0.23 | 0.21 | 3,152 | 6.6 | 18 |

The time no longer grows with age, but **1.8 s is missed on this machine.** One synced `dd` wrote
1.9 GB/s here, which would move the third backlog in 1.1 s. Writes into new pages reach 0.7 GB/s.

An aged snapshot is 1.3 times its live bytes, from dead rows and index deltas. Reducing either costs
write amplification, which is near its limit of 10. Recomputing the codes would omit about 550 MB,
but by estimate adds 0.75 s on four cores to save 0.4 s, so it was not built.
