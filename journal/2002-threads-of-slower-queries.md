# 2002: The threads of queries that take a few milliseconds

## Problem

On 144 two-core machines, a shard request on a table of 3.1 M rows took 2.5 ms, so it ran on a blocking thread. A flow without a running job gets a thread of its own, so that it need not wait for
another tenant's scan. With several large tenants on a node, 8 to 10 such threads were runnable on 2 cores. The runtime's workers waited for a core all the time, and with them heartbeats, writes and transfers.

## Options

| Option | |
|---|---|
| Run them on the runtime's threads | Each hop of Raft would wait for a whole query, which takes 12 ms on a slow machine. |
| One thread for each core, for all reads | A read would wait seconds for another tenant's scan. |
| A higher nice value for those threads | Index threads would then outweigh queries. |
| **At most one job for each core among the queries that were measured at 1 to 20 ms** | Waiting for one of those costs no more than sharing a core with it. |

Only the last was built. A query of an unknown or greater cost, a scan and a read that may wait for a disk still get their own threads.
A unit test checks the bound. **The effect was not measured on real processes.**
