# 010: Routing and retries

## Problem

A write has three outcomes: acknowledged, refused and unknown. "Refused" is a promise that the
write never applies, and the router is where that promise is easiest to break: it retries, splits a
batch across shards, and caches leaders and layouts that go stale. Applications and forwarding nodes
use the same router, `raftvec-client`, so each rule exists once.

The decisions below come from reasoning about failure cases, each of which is now a test against
scripted nodes in virtual time (`crates/raftvec-client/tests/routing`). The delays are first
choices and have not been tuned by measurement.

## The outcome is a counter

A call counts attempts that were sent and not refused. If the count is above zero when the call
fails, the outcome is unknown, whatever the last error was. Classifying by the last error is wrong:
a reset connection followed by `NOT_LEADER` may well have committed.

Three rules keep that count at zero when a shard has lost its majority, so that the write is
refused and not merely unknown:

- tonic reports a failed connect and a keepalive timeout with the same status, `Unavailable`. Only
  the first proves that nothing was sent, so the connector looks for `ConnectError` in the status's
  source chain.
- A paused process accepts TCP connections, and a write sent to it may apply on resume. So a node
  that has not answered within the last second gets a ping first. The cost is one round trip after
  an idle second. The alternative, pinging only nodes that have already timed out, makes the first
  write through each router unknown.
- No retry starts in the last quarter of the timeout (at most 1 s). Otherwise the deadline
  sometimes falls inside an attempt that would have been refused.

## One loop for reads and writes

The first plan gave each write attempt a timeout, to get away from a silent leader. A short timeout
abandons a leader that is only slow, and a long one delays failover. Since shards deduplicate,
writes can be hedged like reads instead: the slow attempt keeps running while another replica is
asked. The hedge delay is four times the shard's mean latency, with a minimum of 15 ms for queries
and gets and 250 ms for scans and writes. A fixed delay would double the load on a saturated shard.

## Write ids

| Option | Result |
|---|---|
| One sequence for the whole client | A write that waits for one unavailable shard holds back `lowest_outstanding_sequence`, so every other shard retains all later results. Rejected. |
| One client id and sequence for each shard | Chosen. |

A caller's own id (`Idempotency-Key`) has a trap. Router A splits a declared tenant's batch, and
only the home shard's part applies. The retry reaches router B, which lacks the layout and sends the
whole batch to the home shard. That shard finds the id and acknowledges, and the other parts are
lost. The router therefore hashes the layout version into the id.

A refusal of a call with a caller's id covers that call only. The router cannot know of an earlier
call, and answering "unknown" to every such call would take refusals away from exactly the callers
who are careful.

## Bad input across shards

A batch is atomic for each shard, so one wrong dimension would store the other shards' parts.
Describing the shards before every batch adds a round trip, and a cached schema can be stale. When
all items have the same generations and dimensions, all shards reach the same verdict without help.
Only a mixed batch is checked against a linearizable `Describe` first.

## Bug found by a test

After `OVERLOADED`, the leader counted as failed. A client that had no successful write yet then
sent the whole batch to the followers, adding load to an overloaded shard. The node that reports
overload is now remembered as the leader.

## A recorded refusal settles a write

On a loaded machine, the test of eight conflicting generation additions once got `OUTCOME_UNKNOWN`
for all seven losers instead of `ALREADY_EXISTS`. The client reported any refusal as unknown while
another attempt was unresolved, as happens after a leader change or a hedge. That is safe, but
needless for a refusal from the state machine: it is recorded under the write id, so it is the
result of every attempt. The codes that only the state machine produces now settle the write.
`INVALID_ARGUMENT` does not, because a node also returns it before the log.
