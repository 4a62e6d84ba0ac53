# 1682: What writes and timers cost in `peak`

## Problem

At 10,000 queries/s, `peak` used 12.8 cores in tokio, and we assumed that a large part was its 4,000 writes/s. The plan was one message for the
appends and heartbeats of many groups. **The profile does not support that, and no change to the write path was kept.**

## Method

A quarter of `peak`: `--nodes 3 --racks 3 --shards 14 --rows 100000 --tenants 750 --declare-tenants --aged-percent 0 --write-rate 1000
--backfill-rate 500`, with two tokio threads on each node, at aec0abb3. The nodes and the client shared four cores of a 32-core virtual machine with a load of 20 to 50.
Equal runs differed by 25%, and there are no hardware counters. Only the counts and the shares within one profile are reliable.

## Counts

The benchmark writes 20 rows in a request, so its 4,000 writes are **200 requests a second**. With their fan-out and the backfill, each node here synced
its log 96 times a second. A group gets about 7 entries a second, and at full size a pair of nodes shares an entry about every 40 ms.

| For each entry on three replicas | Roofline | Measured, with the timers and 50 queries/s |
|---|---|---|
| Peer messages | 6: two appends, two responses and two commits | 8 by the protocol, which answers commits |
| Socket writes | 7 | 14 |
| `fdatasync` | 3 | 3, taken as the unit |
| `futex` and `epoll_wait` | about 20: one wake-up for each message and thread hand-off | 68 |
| All system calls | about 50 | 178 |
| Context switches | about 15 | 54 |

Most of the excess is threads that go to sleep and wake each other, which a busy node does less. With 2,500 queries/s, parking took 7% of the CPU, as it did with 50.

## Profile with 2,500 queries/s (1.7 cores)

| Work | Share |
|---|---|
| Searches, client connections and request handling | 47% |
| Index threads | 13% |
| tokio's scheduler and parking | 9% |
| Peer sockets, TLS and handlers, with the queries' ReadIndex | 9% |
| openraft's tasks | 7% |
| The log's thread, half of it in `fdatasync` | 5% |
| Apply, with its hand-off | 4% |
| The replicas' own tasks, with the queries' ReadIndex | 3% |
| Saves and scrubs | none in those 8 s |

Replication is thus at most 28%, or 1.9 cores at full size on this machine, and part of that serves queries. Without writes and with 50 queries/s, all of
tokio took 0.15 cores, which bounds the timers.

## Attempts

One run each with 50 queries/s. Each was a few lines behind a switch, and was deleted.

| Variant | tokio, cores | Log, cores | Write p50, ms |
|---|---|---|---|
| Unchanged, two runs | 0.57, 0.56 | 0.10, 0.10 | 8, 5 |
| Proposals wait for a 25 ms tick that all nodes share | 0.60 | 0.10 | 25 |
| The response to a commit is not passed to openraft's core | 0.63 | 0.12 | 12, beside other load |
| Followers refresh their read index every 600 ms, and all nodes share their ticks | 0.54 | 0.09 | 7 |

None gained the 10% that a heuristic needs, though the noise could hide that much. A node gets two or three entries in a tick, of different groups and leaders.

## Not built

| Option | Why |
|---|---|
| One message for many groups | At these rates it would rarely hold two. Frames that are ready together already share a socket write. |
| Commits on the next heartbeat | Every read with that token would wait for it. |
| Apply on the socket threads | It would save about 1% of the CPU, and an entry can compact a segment or wait for a reader. |
| Appending to the files of open segments | Saves did not show in these short runs. They need a longer one, with the index that replaces the graph. |

Clients that send single rows would make 20 times the entries. Measure that before dismissing a shared tick for them.
