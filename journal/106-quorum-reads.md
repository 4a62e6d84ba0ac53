# 106: Linearizable reads without a leader

## Problem

In the first rehearsal on 18 machines (journal 107), a rack lost power and took one shard's leader with
it. Token reads went on, but the fifth of the queries that have no token waited about 600 ms for the
election. Over the 10 s of the outage, that shard's p99 was 58 and 105 ms in two of three outages. A
longer outage would have diluted those queries below 1% and hidden the problem.

## Options

| Option | Why not |
|---|---|
| A shorter silence timeout | These machines stall for 30 ms and more. A timeout under 50 ms would depose healthy leaders. |
| Read leases for followers | They depend on clocks, and a dead follower's lease then blocks writes. |
| A quorum read | Chosen. |

A follower whose log ends with a committed entry polls the other followers. If a majority's logs end
with the same entry, nothing later was committed before the read began. `quorum_read.rs` has the
argument, membership changes included. The rejoin rule's poll already carries the last log id and the
disk state, so there is no new message.

- **Only confirmed disks count.** A restored disk can end at the same entry although it acknowledged a
  later one.
- **It is a fallback, after 20 ms.** It fails whenever a write is in flight, which on a busy shard is
  most of the time, and the leader's answer costs the same round trip.
- **The leader's request stays pending meanwhile.** My first design raced the two in every round, so
  each round would have paid the 20 ms again, and a read can wait for two rounds.
- **It never opens the read gate.** After a start, only a leader's answer does.

## Checks

Each of three deliberate bugs fails exactly one of the three new tests: no fallback, accepting a longer
log, and ignoring the disk state. 4,000 simulation seeds found no violation in 5.2 M answered reads.

## Limit

If the leader fails between sending an entry and announcing its commit, reads without a token still wait
for the election. In the first run on 144 machines, the second of the rack's failure had a p99 of 430
and 500 ms. That build was overloaded, and a query of the largest tenant needs 16 leaders.
