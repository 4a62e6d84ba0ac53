# 061: Hedging under failover

## Problem

Entry 034 had no valid `failover` run: with a paused leader, token queries were refused or slow. The
cheaper request path (058) raises the scenario's rate several times, so thousands of reads without a
token now wait for each election.

## Changes

| Fault | Change |
|---|---|
| Waiting reads filled the client's limit per node, and made the paused node look least loaded | Loads, limits and hedge delays are kept per class: token lookup, linearizable lookup, scan, write |
| Every waiting read was hedged to every replica | At most 64 calls per class and shard are hedged at a time. The others wait on a semaphore, since thousands of 15 ms timers would be a load of their own |
| After the election, the follower that answered second was avoided | A race counts against the losers only if the winner was faster than the hedge delay |
| A slow follower's refusals used up the 16 retry permits, and reads failed although two replicas had not refused them | A read needs a permit only when every replica is avoided or has refused one within 100 ms |
| A split vote added 440 ms to a silent failover | A candidate campaigns again in its own time slot |

The split vote appeared in a simulated-time test when 060 removed some heartbeats. The followers'
last contacts then differed, and both campaigned in the same instant. Nothing had prevented that
before; the test's timing had only avoided it.

A budget of hedges as a share of all requests was the alternative to a limit on concurrent ones. It
is exhausted exactly when a replica stops, whereas hedges around one silent replica finish within a few
milliseconds and return their permits.

## Measurements

`raftvec-bench failover --rows 200000 --phase-s 3`, with each node and the load generator on two
cores of an 8-core AMD EPYC virtual machine. The index changed between the builds, so the rows do
not isolate any one change. "Refused" means that over 1% of the queries failed as overloaded.

| Build | Queries/s | Token p99: killed | paused | slow follower |
|---|---|---|---|---|
| Without the fourth change | 14,773 | 6 ms | refused | 19 ms |
| The same, with pipelined appends (060) | 14,982 | 8 ms | 525 ms | 18 ms |
| | 16,109 | 7 ms | 16 ms | 37 ms |
| Without the fourth change, traced | 27,102 | 14 ms | refused | refused |
| All changes | 29,081 | 5 ms | 21 ms | 18 ms |
| All changes, index workers at normal priority | 25,916 | 6 ms | 35 ms | 22 ms |
| | 26,390 | 8 ms | 108 ms | 26 ms |
| The same, with pipelined appends | 25,018 | 6 ms | 30 ms | 17 ms |

Writes resumed after 28 to 64 ms when the leader was killed, and 622 to 691 ms when it was paused.

## Why a paused leader can still miss

A trace of the queues showed nothing wrong during the pause. The overload began after the election.
About 1,500 delayed reads per node and 630 ms of writes arrived together, and queries saturated the
cores. The index workers then get a quarter of the CPU, while linking needs about 29% of two cores.
The unlinked rows grew from under 100 to 2,900, the mean time of a query rose from 55 to between 200
and 400 µs, and the nodes stayed saturated for 2 s.

Index workers at normal priority were expected to end that feedback. The runs above show no clear
gain, and calibration would take more from queries too, so the priority is unchanged. With four
cores per node, linking needs half the share.

## Open

A token can name a commit that no follower has heard of, if the leader stops between applying an
entry and announcing it. That session's reads then wait for the election. A follower cannot take the
token as proof, because a token has no term and clients can forge one.
