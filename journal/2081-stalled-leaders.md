# 2081: Stalled leaders

## Problem

A hedge avoids a stalled replica, but a linearizable read needs the leader on every replica. The records of journal 2100 give the share of queries over 25 ms by steal time, in windows of 5 s
without an outage. They cover the unsaturated shards, and the generators with under 15% of steal time. Each cell has 36,000 to 232,000 queries.

| Leader's steal time | Worst follower under 10% | 10 to 25% | Over 25% |
|---|---|---|---|
| Under 10% | 0.33% | 0.81% | 2.11% |
| 10 to 25% | 0.96% | 3.63% | 5.80% |
| Over 25% | 2.88% | 4.05% | 4.68% |

A leader under 10% has a ninth to a half of the late queries of the others in its column. If only one node is over 25%, its role matters little (2.11 against 2.88%), probably because
the hedge came late ([journal 2080](2080-early-hedges.md)). That delay is gone for followers, and stays for leaders. These are correlations: a node's load also raises its steal time.

## Changes

**The planner moves a leadership away from steal time.** A node's share in 10 s predicted that of the next 30 s (r = 0.81 in 288 pairs). The leader must be 10 points above the best voter, and the preferred leader returns within 3.
The lateness of a timer would also see other stalls, but it rises with a node's own load, so busy nodes would pass leaderships around. Nodes on one machine report the same steal time, so this does nothing there, and
**its gain is unmeasured.** Only the planner's model has tested it.

**It was removed after [the second run](2101-second-run-on-144-machines.md).** Under a bulk load, one shard's leadership moved every 10 to 30 s, and each change aborted its tenant's split.

**A quorum read starts after twice the usual round, within 5 to 20 ms,** instead of after 20. A failed poll is repeated after 5 ms instead of 25, doubling. With a simulated round trip of 2 ms, a read
beside a silent leader takes under 10 ms instead of over 20.

## What stands in the way

A quorum read fails if the leader stalls with a write in flight. At about 90 entries a second and 5 ms each, that is over a third of the stalls. Two remedies are unsafe:

| Option | Defect |
|---|---|
| A follower commits an entry that both followers have stored in its term. | The leader, on resuming, answers a ReadIndex with its older commit index. A later read would then miss what an earlier one saw. |
| A read ignores uncommitted entries of other tenants. | Its token would either name an uncommitted index, for which the session's next reads wait, or miss an acknowledged write of another tenant. It also cannot help a tenant with its own shard. |

**With one of three voters down, a linearizable read needs both others.** Without a lease, nothing else proves that no new leader exists. The demotion of the third does not help, because it can be revoked. If one survivor stalls 40% of the time, so do
8% of all queries, and the shard's p99 is about the length of its longer stalls. Only a lease, a fourth and fifth voter, or other machines would change that.

Elections were not examined further. A stall must last 400 ms to cause one, and journal 2100 attributes those of the first minute to starved socket threads.
