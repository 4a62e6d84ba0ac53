# 032: The restart path

## Problem

A replica of 3 M x 128-d that had been down for 10 s needed about 7 s to serve. The target is 0.7 s.
This entry covers everything except loading the snapshot's files.

All measurements ran on one 8-core AMD EPYC virtual machine, which three nodes and the load generator
shared, at 500 queries/s and 4,000 operations/s.

## Phases

One run each at 3 M rows, with a warm page cache. The second includes the first mapped and
incremental snapshots, and the changes below except the last two.

| Phase | Before | After | Roofline |
|---|---|---|---|
| Process start and log open | not timed | 9 ms for the log; 3 files of 16 MiB | |
| Restore | 6,082 ms | 390 ms | |
| Replay of the local log | 623 ms | 15 ms | |
| Catch-up, about 42,000 operations | 406 ms | 226 ms | 42 ms at 1 M operations/s |
| Time to serve, as the client sees it | 7.16 s | 0.68 s | |
| The same with a cold page cache | 8.44 s | 4.29 s | |
| Time to full speed | 33 s | 16 s | |

A confirmed disk needs no rejoin poll. The first ReadIndex and the client add a few milliseconds.

## Changes

- **The recovery budget is 500 ms instead of 10 s.** That is a save every 4 to 6 s at this load. A
  write budget of 8 snapshot bytes per log byte takes precedence. A 3 M bulk load of 1.5 GB and the
  next 30 s wrote 4.8 GB of snapshot files in 92 saves, before the pause was capped (see below).
- **Raft starts before the state is loaded.** It is told that the committed position is applied, and
  its `apply` waits for the load. Entries or a peer's snapshot arrive meanwhile. If the load fails,
  Raft stops and the sequential repair path runs.
- **The replica announces its start.** Otherwise it waits for a heartbeat, and a snapshot offer waits
  for a backoff of up to 1 s that openraft cannot reset.
- **Appends are pipelined,** four of 2 MiB. The follower restores their order.
- **Index workers skip a replica that is applying its backlog.**
- **A replica serves only once a catch-up round takes under 50 ms** or stops shrinking. Before, it
  began to serve while it lacked everything committed during the catch-up. Not measured alone.

Time from opening the replica until it serves, at 1 M rows, alternating in one cluster:

| Configuration | Runs (ms) | Median |
|---|---|---|
| Sequential load, no announcement | 792, 1,320, 1,240 | 1,240 |
| Sequential load, no pipelining | 740, 958, 1,190 | 958 |
| Sequential load | 791, 1,000, 1,070 | 1,000 |
| Load beside Raft | 743, 989, 971 | 971 |
| Load beside Raft, no linking during catch-up (chosen) | 489, 745, 467 | 489 |

**The guess that the network and fixed waits dominate the catch-up was wrong.** On loopback it is
`apply`: 360 to 840 ms beside the index workers, despite their low priority, and 220 to 400 ms
without them. The overlap removes the time outside `apply`, but that is within the noise of these
runs. Pipelining shows no gain at this 17 MB backlog, and was not measured on a real link. `apply`
is still about five times its roofline; it was not profiled.

## Bugs found

- **A pause of three times the save's duration** left about 500,000 rows unsaved after a bulk load,
  whose last save took 4.7 s. The pause is now at most 1 s.
- **The scrub pinned two old snapshots for its whole pass,** because a temporary in a `for` header
  lives until the loop ends. A pass takes minutes, and replicas under full-speed writes were seen
  with 4.5 GB of uncollected files. A test reproduces the pinning; that load was not run again.
- **An idle replica kept a large fallback** (entry 024). After 20 overwrites of 100,000 items its
  disk use is now 121 MB against 118 MB before them. A restart directly after those overwrites took
  4.5 s against 0.9 s, in a debug build on a busy machine, so that bound is still missed.
- **The test of the ignored-token mutation had a race.** A replica that ignores the token may answer
  before it applies the write. The test now makes that replica catch up first.

## Open

Time to full speed was 2.6 to 20 s in six restarts, against a target of 5 s. In the one that was
traced, the backlog was linked after 3 s, but the index threads then used about 1.2 cores for 13 s
or more, against about 0.6 on each peer.
