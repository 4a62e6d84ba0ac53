# 098: Status and catch-up after a partition

## Problem

On 18 machines, a rack was cut off for 15 s. Its replicas reported `serving` throughout, and refused
reads for 2 to 3 s after the partition ended.

## Status

The phase described only whether the replica had ever caught up.

| Rule for `catching_up` | Outcome |
|---|---|
| No read index *applied* for 2 s | Not built. A bulk load that delays the followers would make two thirds of the nodes unready. |
| A flag, set when a request for a read index takes 2 s | Built first. A resumed process has not set it yet, and neither has a replica that is cut off while it waits for entries. |
| A deadline that each confirmed read index extends (chosen) | Once it has passed, only an applied read index extends it. |

The paused rack of `scale` showed the same fault: queries were pinned to replicas that reported
`serving` while they were 10 s behind. Its p99 was 420 ms before, and 13 to 20 ms in five later runs. That
is a correct status, and not a faster catch-up.

The cost is that the last replica of a shard without a majority makes its node fail `/readyz`, although
it still answers reads that allow stale data.

## Catch-up

The kernel doubles its retransmission timeout up to the 6 s after which we close a connection, and
repeats a lost SYN only after 1 s. Connections of the small class now close after 1.5 s, when their calls
have expired anyway, and a connection attempt is repeated every 100 ms. A replica that has lost contact
also resets the leader's replication backoff. The three were measured together.

Three nodes ran in two network namespaces on one machine, without TLS, with 100 upserts/s. A wrong
static neighbor entry dropped the packets. The time runs from the end of the partition to the first
linearizable read on the isolated node. One run each.

| Partition, s | 2.1 | 3.6 | 5.2 | 8.3 | 11.7 | 15.1 |
|---|---|---|---|---|---|---|
| Before, s | 1.18 | 3.56 | 1.84 | 0.81 | 0.41 | 1.21 |
| After, s | 0.05 | 0.14 | 0.08 | 0.02 | 0.08 | 0.04 |

A partition shorter than 1.5 s still waits for the next retransmission.
