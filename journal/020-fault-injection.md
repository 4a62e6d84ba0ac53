# 020: Fault injection on real processes

## Problem

The simulation runs replication and recovery, but not the sockets, threads, log files, index and
client together. We needed a test of the whole binary whose verdict is exact: a checker that allows
"any recent value" cannot judge a count, a short result or recall while writes arrive.

## The checker

| Option | Verdict |
|---|---|
| Search for a linearization of each key | Not built. It says nothing about queries, counts, batches or reads with a token, which are most of the promises. |
| Compare replicas with the acknowledged writes at the end | Not enough alone: it misses every stale or transient answer. Kept as the last step. |
| Take the log positions in responses as a proposed order, and verify that order | Chosen. Each read has exactly one right answer, and no search is needed. |

The positions come from the system under test, but a false one cannot pass: it contradicts either
real time or the replay.

The hard part is a write with an unknown outcome, which has no position. Retrying every write until
it is acknowledged would solve that, but would never test an abandoned request. So:

- An upsert may be abandoned. An item's version is its position, so any read of it settles the
  question. The writer sends a write that changes nothing, after which the old one must never apply,
  and reads the keys before it changes them again.
- Deletes and backfills leave no version, so they are retried under the same id.
- Those writers are stuck during an outage, exactly when refusals matter. Three more writers use
  fresh ids and never wait. The final read settles their writes.

## Injection

- **Partitions:** a TCP proxy, because packet filters need privileges. It holds bytes instead of
  dropping them, so each healed partition also delivers old messages.
- **Disks and clocks:** a preloaded library, because a small file system needs a mount and the clock
  is shared. Shifting the monotonic clock also requires shifting futex deadlines back, or every timed
  wait in the standard library would last an hour longer.
- **Timing:** a snapshot of this data is short, and a count of random hits could not be verified from
  outside. The library instead holds a thread inside the file operation until the fault is in place.
  The database needs no hook for it.

## Results

Release builds, three to six runs at a time on 8-core machines; every third seed had five nodes
instead of four. A fault takes about 2.4 s with its share of recovery.

| Build | Seeds | Faults | Result |
|---|---|---|---|
| `010a706` | 21-26, 31-36 | 1,136 | 3 of 12 runs ended at the first bug below |
| With its fix | 22, 23, 26, 41, 42, 44-46, 51-53 | 1,760 | no violation |
| `3ef9816` | 61-65, 71-73 | 1,232 | no violation |
| `fa0d005` | 81-90 | 1,100 | no violation |

The 4,092 faults after the fix include 347 during a snapshot, 343 during a trim, 336 during a
transfer, 329 during a membership change and 2,825 during a migration. Their histories hold 547,968
acknowledged writes, 154,079 refused ones, 22,724 unknown ones that applied on at least one shard
and 5,100 that did not, 1,216,612 answered reads, 8,556 stale backfill vectors and 256 finished
migrations. The lowest mean recall of any tenant, node or process was 0.9885.

The process tests take 144 to 148 s on 2 cores (four runs, debug build, all passed). They include
one fault of each of the 22 kinds, and four deliberate bugs, each found under the expected rule.

## Real power loss

`kill -9` keeps the page cache, so the runs above cannot find a missing fsync. We ran the same
workload and checker (`faults --addresses`) for 300 s against five separate 2-core machines in three
racks, with TLS and an API key, and a recovery budget of 500 ms so that snapshots were frequent. A
power loss there discards every write that was not synced.

There were 30 power losses: 22 of one node, and 8 of all five at once. The tmpfs markers were removed,
as in a reboot, except in half of the single losses. There a lost acknowledged batch would have
shown as a marker ahead of the disk, and none did. The log discarded a torn last batch at almost every
start, so the losses did hit writes in progress.

The history had no violation: 34,068 acknowledged writes, 8,230 refused, 1,396 unknown, 86,166
answered reads and 14 finished migrations. The cluster returned unaided each time.

## Bugs found

**A node exited when it started on a full disk.** Seeds 22, 23 and 26 each started a node during a
full-disk fault. The log retried `ENOSPC` on appends, but opening it can also write, for the header of
a new file, and that error ended the process. Nothing was lost, but the node did not return when
space did. It now waits for space. A regression test combines an empty and a full disk.

**The checker reported lost writes that were not lost.** When that exit ended seed 23 early, the
report also showed `Durability`, `BatchAtomicity` and wrong counts. The missing ids belonged to a
delete that had applied on one shard and was still being retried, and the counts were of the tenant
whose unknown upserts only the final read settles. We had assumed that every history reaches its
end. For one that does not, which is invalid anyway, the checker now skips counts and the content of
reads after the first unresolved write. Complete histories are checked as strictly as before.

## Wrong guesses

- We expected the first runs to find safety bugs. They found none, which by itself could also mean a
  blind checker. The deliberate bugs, and a bad history for each rule, are the evidence against that.
- A 5 s run against given addresses did not end within 100 s and looked like a hang. A repeat showed
  the backfill advancing at 0.5 s per page on a machine with a load average of 500. On another
  machine the same run took 10 s.

## Gaps

- More than half of all reads fail. Many are sent to a node that has no replica of the tenant's
  shards (60% of the failures in one five-node run), which tests little.
- Sixteen dimensions make recall easy. The check finds a wrong index, not a poorly tuned one.

## Repeat after the recovery work

Incremental snapshots, mapped loading, the planner and pacing changed most recovery paths, so the
runs were repeated with the same workload and checker.

| Check | Commit | Size | Result |
|---|---|---|---|
| Seeded faults | `a27df52` | 12 seeds, 720 faults | no violation |
| Seeded faults | `86e8e63` | 12 seeds, 1,200 faults | no violation |
| Simulation | `a27df52` | 35,000 seeds | one deadlock (015) |
| Simulation | `2ffbc82` | seeds 115,000 to 124,999, which include that one | no violation |
| Simulation | `86e8e63` | 20,000 new seeds | no violation |
| Real power loss, default settings | `2ffbc82` | 9 of one node and 9 of all five, in 200 s; 19,916 acknowledged writes | no violation |
