# 002: The Raft library, and what is built around it

## Problem

Every shard needs a consensus log whose followers may return with an old or empty disk, and whose
snapshots are gigabytes of files that must not pass through the consensus messages.

## Options

The figures in this section are from earlier research, not measured again.

| Option | For | Against |
|---|---|---|
| openraft 0.10.2 | accepts a follower whose log has reverted; snapshot data is any type; learners, pre-vote, leadership transfer | 58 µs of CPU per lone entry; several tasks per group; changing API |
| raft-rs 0.7.0 | 5 µs per lone entry; no I/O | a reverted follower panics; last release in 2023; two advisories |
| Our own | exact fit | a second consensus implementation to verify, beside the rejoin rule |

openraft is used, pinned to one version. Recovery is the main job, and 58 µs is small beside an fsync.

## What reading its source changed

| In openraft | Consequence | Here |
|---|---|---|
| An error from the snapshot builder stops Raft | a full disk would stop the replica | snapshots are saved outside it; its builder only reports the newest published one. This also permits a newer index at the same log position |
| It suggests the heartbeat interval as every timeout | a 32 MiB entry or a slow fsync never succeeds | the timeout grows with the request's size and after failures |
| It reads a whole committed range into memory | a slow follower has no memory bound | the follower delays appends while 128 MiB are unapplied |
| Replay at start reads 64 entries at a time | up to 2 GiB at once, with no overlap | our replay reads 4 MiB while it applies the previous batch |
| A purge waits for every replication stream | one slow follower keeps the log forever | a stream whose pin has expired gets an error, and then a snapshot |
| A truncated entry gives `LogEntryDiscarded` | it may still commit from another log | only `ForwardToLeader` is reported as refused |
| Entries below the commit index are not compared | after the operator override, a returning replica would diverge silently | the handler compares them with the committed log id, and rebuilds |

Rejoin polls must be answered before Raft starts, so the memberships are stored beside the log.

## Measurements

These use three replicas in simulated time, with a 2 ms round trip and 0 to 3 ms per fsync. Three
repetitions gave identical figures.

Time from the leader's death to the next acknowledged write, over 21 failovers:

| Case | Minimum | Median | Maximum |
|---|---|---|---|
| Process exits, followers hold a request open on the leader | 24 ms | 29 ms | 34 ms |
| Process exits, election timeout only (one run) | 1,269 ms | 1,275 ms | 1,364 ms |
| Leader is silently cut off | 1,270 ms | 1,370 ms | 1,593 ms |

The silent case misses the 1 s target. openraft waits for the lease and then for the election
timeout, and the same lease decides when a leader refuses writes. A timeout of 400 ms was chosen so
that a loaded two-core machine does not refuse writes; it has not been tuned.

With every fsync taking 0 to 3 s, elections interrupted each other, and the group answered no read
for 180 s, in three runs of three. A replica now sends no pre-vote for three times the duration of
its last vote's fsync. Ten leader restarts then took 177 s and 23 terms in total. Without the open
request they took 126 s and 12 terms: campaigns 30 ms apart collide on such disks. That cost is
accepted for the faster failover on ordinary ones.

## Bugs found

- **A slow transfer never converged.** The leader removed a follower's log pin on any conflict.
  openraft keeps sending commit notifications at the old matched position during a transfer, and a
  wiped follower answers each with a conflict. During a 29 s transfer the leader's first log index
  went from 252 to 5,443, and the follower needed a second, larger transfer. Conflicts no longer
  touch the pin. The first guess was that the test allowed too few writes; that was also true, but
  four times as many did not help.
- **A membership change failed directly after a leadership transfer.** A new leader has no lease
  until its first heartbeat is acknowledged. The change now waits for a ReadIndex first.
- **A read could see an empty state** (found in design review). A rebuild could reset the state
  machine between the consistency check and the read. The check now returns a permit that delays
  `reset` and `restore`.
