# 033: Replay or transfer

## Problem

A replica that has missed writes can replay the log and link the rows itself, or fetch the row files
that it lacks together with a peer's index. Applying a row takes microseconds, and linking it about
a hundred times longer. A transfer costs the whole index, however short the backlog is.

## The two fixed policies

`experiments/fixed-recovery-policies` runs both in one process: 1 M x 128-d, four cores of an AMD
EPYC virtual machine, uniform ids, synced local writes and no network. Ranges cover three alternating
runs. The build predates the faster linking of a backlog.

| Missed upserts | Replay: bytes | Serves | Fully linked | Adopt: bytes | Serves, fully linked |
|---|---|---|---|---|---|
| 10,000 | 5 MB | 0.03 s | 0.41–0.43 s | 283 MB | 0.33–0.36 s |
| 40,000 | 21 MB | 0.09–0.13 s | 1.5–1.8 s | 317 MB | 0.34–0.39 s |
| 160,000 | 85 MB | 0.54–0.99 s | 8.3–9.6 s | 426 MB | 0.50–0.56 s |
| 640,000 | 341 MB | 2.1–3.7 s | 29–33 s | 807 MB | 0.89–1.4 s |

Always replaying is over 20 times slower to full speed at the largest size, and has no bound. Always
adopting sends 15 times the bytes after a 10 s restart, which a rack's shared link cannot afford.

## Decision

Replay is chosen if it serves sooner, and reaches full speed within 4 s or sooner than a transfer.
The leader decides, because only it can keep the log. It uses its best measured save throughput and
apply rate, and the state machine's estimate of linking. It knows which row files the replica has
from the snapshot in which each file first appeared. It does not know the link's speed, so on a link
slower than the disk it chooses a transfer too early.

A transfer fetches a subset of what an empty disk fetches, and the local load runs beside it. No
backlog should therefore cost much more than an empty disk at the same moment.

A planner on the returning replica was rejected without being built: downloading before Raft starts
would bypass the comparison with the leader's history.

## Wrong guesses

- **The leader's mean apply rate** was the first estimate. It predicted 5.5 s to replay 135 MB,
  because the leader applies single entries on busy cores. The table shows about 1 s.
- **A new leader had no log pin for its predecessor.** With a save every few seconds, a killed
  leader would need a whole index after a short restart. A new leader now pins its retained log for
  every peer.

## Result, and what is missed

One run of `backlog` at 3 M rows, with three nodes on 8 cores and one disk, served after 6.8 s and
reached full speed after 11.8 s. It transferred 1,760 MiB in 4.7 s. The run was invalid, with a query
p99 of 114 ms. It predates the lag rule of entry 032. The target of 3 s is missed: those bytes would
need over 1 GB/s. Replaying to serve and adopting the index afterwards might meet it, and is not
built. The backlog of 40 M operations was not run for this entry.

One run with the same ratio, 2.7 M operations on 200,000 rows, served after 2.3 s, and was invalid
with a p99 of 156 ms. An empty disk took 0.74 s before those writes, so the bound of 1.5 times is
missed. The peers' snapshot had grown: the transfer was 854 MiB against 182 MiB. Which of its files
grew was not examined.

## A transfer after a short outage

One warm restart at `eb0c696` fetched 1.0 GB after 10 s of downtime and served in 0.85 s, where replay
takes 0.3 to 0.5 s (079). The leader had been elected 10 s before the kill. Its logged save rates do
not explain that choice. Another candidate is that the log pin advanced past openraft's own progress
on a pipelined response. Neither was confirmed, so the leader now logs the planner's inputs whenever
it stops keeping entries for a follower. Entry 096 reproduces and fixes the second candidate.
