# 014: Repair without an operator

## Problem

A dead node's replicas must be replaced, but a rack that merely reboots must cause no copying. The
catalog and each shard's Raft membership are two records of the same fact, and the catalog leader can
die between updating one and the other.

## Decisions

The alternatives here were rejected by reasoning, not built. The limits and delays are starting
values, not tuned.

**A planner without memory.** It maps the catalog and the latest heartbeats to commands and
instructions. A move is one record (source, target) with no phases. Each plan decides anew whether to
complete or abandon it, and the record goes only after the shard's leader has committed the matching
membership. A stored "abandoned" flag was the first idea. It deadlocks if Raft has already removed a
dead source, because undoing that needs the source.

**The catalog leader instructs; shard leaders do not act on their own copy of the placement.** That
would save messages, but a leader with an old copy would undo a finished move.

**Pace.** Replacement starts after 600 s, with 2 moves per target and one per 16 nodes (at least 4).
Moves of shards without a majority do not count, or a few stuck shards would block all repair.
Rebalancing gets half of the limit. A new catalog leader starts the delay again, since it does not
know what its predecessor heard: late repair is the cheaper mistake.

**Two replicas in one rack beat two replicas in all.** With three racks and one dead, the replacement
shares a rack, and moves back later.

**A target whose disk fills is avoided for 10 minutes.** Abandoning the move frees the space, and the
node, being the least loaded, would be chosen again at once.

## Results

In the planner's model, with 144 nodes in 9 racks:

| Event | Shard moves | Minimum | Load difference afterwards |
|---|---|---|---|
| A rack reboots within the delay | 0 | 0 | unchanged |
| A rack with 64 replicas dies (10 seeds) | 64 | 64 | at most 1 |
| A ninth rack joins 1,152 replicas | 128 | 128 | 0 |

Leader balancing swaps only within a shard's voters; the tests bound the difference at 2, not 1.

On real processes with 5,000 small items, single runs: a node of 4 was replaced 5.0 s after its death
with a delay of 5 s, and a rack of 3 in 27 nodes after 15.7 s with a delay of 15 s.

## Bug found: two leaders after a membership change

The random test runs 7 whole nodes with a 4 s delay, so replicas move constantly, under kills, power
loss, partitions, old and empty disks, drains, creations and deletions. In 4 of the first 1,401 seeds
a linearizable read lacked an acknowledged write.

The rejoin rule let a replica that was provably not a voter start without a floor, so that a learner
can join while the voter that it replaces is dead. The wrong guess was that a non-voter's vote is
never counted. It is, by a lagging replica whose *older* configuration still names that node:

- In three seeds a node left a group, deleted its log, and was chosen as a target again. With an
  empty log it voted for a lagging replica, which then overwrote committed entries.
- In the fourth, a voter returned on an old disk while a move was in progress, and a lagging voter
  was elected. Its log fits the same cause.

The model checker had no case in which a removed node returns. Now a non-voter gets a floor too, and
a poll must also hear from the voters that are admitting a replica (see `docs/rejoin.md`). The four
seeds pass. With graceful stops, address changes and power loss on all nodes added to the faults,
about 1,000 further seeds ran without a failure.
