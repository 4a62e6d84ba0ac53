# 2080: Early hedges

## What the 144 machines showed

In [journal 2100](2100-where-the-time-goes-on-144-machines.md), shards on half-idle nodes had a median of 5 to 8 ms and a p99 of 31 to 56. These figures come from that run's records, for the 26 shards of small tenants.

**The load generators' own stalls were a large part.** All of them query the same shards, so their differences are their own.

| Steal time of the generator | Median, ms | p99, ms |
|---|---|---|
| 3 to 16%, seven generators | 5 to 6 | 26 to 37 |
| 32% | 9 | 43 |
| 34%, and another tenant's refusals | 10 | 72 |
| With the rack down: 2 to 25% | 7 to 9 | 64 to 130 |
| With the rack down: 47 and 50% | 18 and 21 | 120 and 86 |

No server change removes that. The other generators' p99 is what a hedge after 15 to 22 ms gives, with one more response time.

**The empty return slowed all shards because it loaded all nodes.** On the median surviving node, idle time fell from 48 to 34%, steal time rose from 7 to 11%, and the socket threads' wait for a core
doubled. The median generator's steal time rose from 12 to 22%. The worst shard that I looked at, with a p99 of 480 ms, had two survivors with 44 and 57% of steal time and 8% idle.

## Change

A lookup is hedged after twice the shard's mean latency, and 6 ms at least, if the other replica's node reports a queue delay of at most 2 ms. Each shard and class pays for that from its own reserve, which earns one hedge
for ten successes and gets no refund. So these hedges add at most 10%, go to no busy node, and cannot be used up by a saturated shard. The later hedge and the client's budget remain for busy nodes.

`stalls.rs` in the client's tests simulates 8,000 reads of 5 ms, with stalls of 5 to 100 ms that are uniform in their logarithm. That distribution is assumed: the records have only half-second sums. One run each:

| Share of the time that each replica stalls | p99, ms | Over 25 ms | Attempts per read |
|---|---|---|---|
| 7, 7, 7% | 25 → 15 | 0.71 → 0.04% | 1.02 → 1.04 |
| 40, 7, 7% | 26 → 17 | 1.75 → 0.23% | 1.04 → 1.08 |
| 7, 7%, one down | 25 → 15 | 0.76 → 0.14% | 1.02 → 1.03 |
| 40, 7%, one down | 29 → 25 | 2.61 → 0.94% | 1.05 → 1.09 |
| 7, 7, 7%, beside a tenant that is always refused | 26 → 16 | 1.26 → 0.04% | 1.04 → 1.06 |

The drained budget was a suspect, and it nearly doubled the late reads (0.71 against 1.26%). A second hedge was another, but it already existed.

## A defect that this uncovered

A node was pinged only while a call waited for it. If the hedge left before the ping, a dead node was never found silent, and got reads again whenever its avoidance ended. An empty budget had hidden that: with the reserve,
`silent_leader_delays_no_read_after_the_election_and_is_used_after_its_return` failed in 15 of 15 runs. A call whose hedge wins now leaves its first node monitored, unless that has responded meanwhile.

## Real processes

`peak` ran 900 queries/s and 200 writes/s for 10 s on three nodes and three shards, on five cores of a loaded 32-core virtual machine. A script paused each node with SIGSTOP, with the stalls above.
Old and new builds alternated. The new one also has [journal 2081](2081-stalled-leaders.md) and unrelated changes, so this does not isolate a gain. No query failed, and no answer was incorrect.

| Share of the time that each node is paused | p99 before, ms | After | Attempts per request |
|---|---|---|---|
| 7, 7, 7% | 20, 20 | 10, 10 | 1.02 → 1.03 |
| 40, 7, 7% | 29, 28, 25 | 25, 20, 20 | 1.05 → 1.06 to 1.09 |

The p99 is that of all queries. Not measured on real processes: a replica down, a client that stalls, the capacity of `peak`, and what each late query waited for.
