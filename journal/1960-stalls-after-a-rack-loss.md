# 1960: Stalls of one shard after a rack's loss

**Problem.** In two of six empty returns of `peak`, one shard stalled for 2.4 and 6.5 s (journal 1760). Both were a run's first outage, and an
interrupted move was the guess. **The stalls were not reproduced on real processes.** Seven defects that can stop a shard were found in the code,
and are fixed. Whether the two stalls were among them is unknown.

## What is special about the first outage

The logs of small runs show that only the first outage has elections. A node regains leaderships after 30 s of uptime, and the next outage comes sooner.
With about ten elections in each first outage, two stalls in six runs are one election in thirty.

The first outage also met moves. The resharder was still moving small tenants (journal 1962), and the first queries start copies for load.

## Elections

Times are simulated, from the leader's exit to an acknowledged write (`failover.rs` in the tests of `raftvec-replication`).

| Defect | Before | Change | After |
|---|---|---|---|
| The leader's last append arrives on another connection than the reset that reveals its exit. A busy follower can handle it later, which renews the lease and the trust in the leader. | 635 ms | While it campaigns, a follower releases the lease again. | Under 300 ms |
| That append makes the follower's log the longest. It refuses the other candidate, adopts its term, and stopped campaigning as if it had voted. | Not measured. The timers add up to about 2 s. | A refused candidacy does not end the campaigns. | Under 300 ms |
| A candidate has no leader, and that change cancelled the task that held its further time slots. A split vote waited for openraft's timeout. | 769 ms | Only a successor ends the campaigns. | Under 400 ms |

On real processes, with 40 shards under writes on four nodes, all 87 elections of the old build took under 0.5 s. With only the first change, 2 of 122 took 0.6 s,
which led to the other two. Those nodes had no queries, and so shorter queues than in `peak`.

## The only other voter was paced

A follower counts as catching up on each new replication stream and after a failed request, and appends of 32 KiB then pass the transfer pacer. With a rack
down, the commit waits for them. They share a queue with the leader's own downloads from that node, which a busy donor slows to 10 MB/s.

A voter is now paced only while the leader has a quorum of other followers that have acknowledged the commit position within 400 ms. With 8 MiB to
catch up at 1 MiB/s, a second failure stopped the writes for 7.5 s, and now for under 0.7 s.

I took this for the cause, and was wrong twice. A new leader does not search a follower's log by bisection, because conflicts carry hints. And four kills of a
real node during throttled copies stalled no write for over 0.3 s: a new leader's first request is its blank entry, whose response ends the catch-up.

## Moves

A simulated cluster lost each of a move's four nodes at each 2 ms of its promotion (`interrupted_moves.rs`). Raft always kept a majority. The gaps were between Raft and the catalog,
which learns of the new voters last, and later still if its own leader has failed.

| Defect | Change |
|---|---|
| The target could be elected, or be one of two readers, while no client knew it. A query pinned to it got `node 9 has no replica of shard 23`, as in the 2.4 s run. | The topology lists it as a read replica from the start, and a client follows a leader hint to it. |
| The removed source got read indexes but no entries, so its reads waited. With the catalog's leader down, one reader was left for 700 ms. | The leader refuses the ReadIndex of a non-member, which then fails its waiting reads. |
| An instruction to a silent leader blocked the group's next one for 8 s. | Jobs are keyed by group and node. |

With these, the longest gap in 208 runs is 550 ms, of which 400 are the detection of silence. Publishing the target only once it serves would need another round
through the catalog. Until then it refuses a client's reads about once a second, as a returning voter does.

## What remains

`peak` should kill a rack that leads shards in every trial, and report each shard's time without a leader. A recurrence would then name its cause.
