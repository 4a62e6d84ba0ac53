# 017: A replica repairs itself

## Problem

A damaged snapshot, manifest or log entry must never be served and must not need an operator. The
repair must not itself lose an acknowledged write.

## Discarding is the last resort

The simple design discards a damaged replica and fetches a whole new one. It has two faults:

- Snapshots share their sealed segments, so one bad block usually damages both. If each of three
  replicas has a different bad block, all three discard themselves, although every block exists twice.
- A replica without its log may not vote until it has heard from every voter. With one other node
  down, one bad block would stop the shard.

The order is therefore: a peer's copy of the file, the previous snapshot, a peer's snapshot that
reaches the local log, and only then an empty replica. The first three keep the log and the vote. The
last waits until the voters that are not known to be intact are a minority. Both faults are tests.

Another condition for discarding was considered: wait until a leader elsewhere confirms a ReadIndex.
It deadlocks after a power loss when the damaged replica has the longest log, because its peers wait
to reach that log's last entry. The condition uses poll responses instead, which need no leader.

## One path for repair and restart

Log damage and divergence stop the replica's Raft instance and run the ordinary start-up again in
the same process, so there is no second recovery procedure to get wrong. openraft's apply task can
outlive its shutdown. Each instance therefore has a cancellation token that is checked before every
call of the state machine.

The first version also restarted on a damaged snapshot file, because loaded files were memory
mappings that would show the damage. Files are now read into memory, so they are repaired while the
replica serves.

## Full disks

Refusing all writes at one threshold would also refuse the deletes that free space. There are two:
64 MiB for writes that add data, and 2 MiB for all entries.

Followers cannot apply the first threshold themselves, because a delete queued behind a refused
upsert would never commit. They report it in their append responses, and the leader refuses.

With two snapshots kept, deleted rows stay on disk until the second snapshot after the delete. On a
full disk the replica saves at once and drops the fallback, but only after the new snapshot is durable.

## Overload

A semaphore over waiting proposals does not bound memory: a caller that times out releases its
permit while its entry stays in the log. Admission also checks the unapplied bytes of the log.

## Checks that can fail

A snapshot position that is one too high or too low, and serving before catch-up, each make the
first read after a restart differ from the acknowledged commands. Trimming before the snapshot is
durable is tested on a group of one replica. In a larger group it would look like a lost snapshot,
which a peer repairs, and would show only in the repair count.

## On real processes

One run on a heavily loaded machine: three nodes with 4 cores each, 150,000 to 185,000 rows of 128
dimensions, and one writer over HTTP. Every first answer counted all acknowledged rows.

| Fault | Process start to first local answer | Longest pause of writes |
|---|---|---|
| kill -9, each node in turn | 0.32 to 0.59 s | 70 ms |
| SIGTERM, each node in turn | 0.30 to 1.05 s | 100 ms |
| Empty disk, each node in turn | 0.72 to 1.86 s | 126 ms |
| A flipped byte in three snapshot files | 2.02 s | 167 ms |
| A flipped byte in the log | 0.94 s | 55 ms |
| Leader paused for 4 s | | 1.78 s |

The run showed a gap. A snapshot with a damaged index file loads successfully, so the replica served
without its graph and linked every row again, which takes hours at production size. It now adopts a
peer's snapshot if one is available, and does not wait otherwise.

## Limits

- The scrub reads snapshots but not the log. A bad entry is found when it is replayed or replicated.
- A leader whose own disk is full or stalled refuses writes; it does not transfer its leadership.
- A bad log entry after the newest snapshot, in a group of one replica, needs the operator override.
