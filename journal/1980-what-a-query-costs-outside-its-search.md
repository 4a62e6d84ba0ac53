# 1980: What a query costs outside its search, and why it was not halved

## Problem

Half of `peak`'s 530 to 670 µs per query is outside the search ([journal 1760](1760-the-limits-of-peak.md)). The aim was to halve that half.
**The changes below remove about 6% of it. A profile-guided build removes another 8 to 18%, and is not shipped.**

## Method

`raftvec-bench peak --rows 560000 --tenants 2250 --shards 12 --nodes 3 --racks 3 --clients 2 --declare-tenants --write-rate 460 --backfill-rate 230` at 4,000 to 5,500
queries/s, with two tokio threads on each node and 1.12 shard requests per query. Nodes and clients shared four cores of a 32-core virtual machine with a load of 40 to 90, so a node had
half of `peak`'s rate. Several runs missed the p99 for lack of CPU. The machine has no hardware counters, so **instructions and cache misses were not counted**, nor were allocations.

Successive runs of one binary differed by 15%, which hides every change here. **Each of the three nodes therefore ran another variant, at the same time.** `perf` sampled all
three, and each stack went to one category. Two equal nodes then differed by 4%. A faster node attracts more queries, which understates its gain.

## Profile of a6428ad0

| Part | µs per query, four runs | Least, estimated | |
|---|---|---|---|
| Search | 189–268 | | |
| Calls: decoding, checks, scheduling, encoding | 64–104 | 20 | A warm decode and encode |
| Client connections | 60–83 | 30 | 0.2 messages each way |
| Raft, ReadIndex and peer sockets | 39–57 | 30 | 0.45 messages of ReadIndex |
| Rest of the read | 25–44 | 15 | 20 hits, each with four overlapped misses |
| Parking and the rest | 38–54 | 15 | |
| Index threads | 21–28 | 10 | The builds of payload indexes |
| Apply, log, saves | 14–31 | 15 | |
| **Outside the search** | **300–358** | **135** | |

Three further runs had 317 to 376 µs outside the search. At 5,000 queries/s a query took 6.9 system calls, 1.2 packets and 1.35 context switches, writes included: 2.6 reads of the thread's CPU clock, 0.8 each of `recv`, `writev` and `epoll_wait`, 0.6 `futex`, and
0.6 to read memory statistics. The allocator took 16 µs, and the kernel 90.

**The time is spread over dependent loads.** No instruction of the calls' code has over 0.8 µs per query. The dearest ones each follow a load of a pointer, such as that of a descriptor table, a
tenant record or a queue's flow, and cost 0.3 to 0.8 µs. That is a miss to memory under nested paging, if each runs about once per query. A call has no single expensive step.

**Peers send more packets than clients get.** In another run, a query took 0.51 writes to peers and 0.31 to clients. Nine tenths of the former were under 128 bytes, which fits the ReadIndex of the
linearizable fifth of the queries. Such a read costs about 200 µs more than one with a token.

## Changes

| Change | Before, µs | After | |
|---|---|---|---|
| Payload indexes: the refresh waits 20 ms for each field, up to 30 s | 22, 20 | 11, 11 | Each second it had checked every field of every tenant. Reads still request updates at once. |
| Tenant names inline in the map's nodes | 7 | 2 | From the stacks of the lookup. Each comparison had followed a pointer. |
| Hits: no prefetch of unread payloads, prefetches that cover a value's last line, no growing lists, a fast UTF-8 check | 44, 37 | 35, 35 | Together with the previous one, and within the noise in the second run |

## Attempts that failed

| Attempt | With it, µs | Without it | |
|---|---|---|---|
| **Stages:** up to eight calls decode, then search, then encode together | 84, 82 for the calls | 88, 83 | Deleted. I expected to halve them, because a search evicts the code. The misses are mostly of data, and many groups are probably small. |
| The heap in huge pages (`thp:always`) | 315 outside the search | 300 | The search fell from 189 to 179, in one run. The host's page size is unknown. |
| The code copied into huge pages | 315 | 300 | |

## Profile-guided optimization

a6428ad0 was built with `-C profile-generate`, trained on a smaller run of the same workload and on proxy queries, and built again with `-C profile-use`. **The measurement has the training's traffic.**

| | Guided | Ordinary |
|---|---|---|
| Node outside the search, first run, µs | 301, beside 215 of search | 319 and 332, beside 197 and 201 |
| Second run, overloaded | 266 and 258, beside 224 and 218 | 317, beside 189 |
| Proxy, three alternating runs | 173, 199, 186 | 255, 246, 229 |

It is the largest gain that was found, and needs no change to the code. It is not in `scripts/package`, because the two builds took 21 minutes and no script for them has been run from end to end. Such a script needs
`llvm-profdata` of rustc's LLVM version, `--target`, so that build scripts are not instrumented, and nodes that end by SIGTERM. The benchmark kills them, and the continuous mode (`%c`) wrote truncated profiles.
A committed profile would go stale with the crates' hashes.

## The gate of 300 µs is missed

Nine one-thread nodes, ten clients, 600,000 rows of 9,000 undeclared tenants, 1.58 shard requests per query, with the changes. It had four shared cores instead of nine, and 300 queries/s for each node
instead of 780, so fixed costs weigh more than in the gate's setup. **The run was invalid**, with 0.9% failed queries.

| Client connections | Calls | Raft and peers | Parking and the rest | Log and saves | Index threads | **Sum** | Search, read and apply |
|---|---|---|---|---|---|---|---|
| 219 µs | 138 | 157 | 111 | 69 | 50 | **744** | 283 |

## What stands in the way

- **Routers with few calls for each node.** A client had about 50 calls a second for each node above, so a message held about one, and cost 140 µs. A delay of 8 ms cannot change that. Only fewer, busier routers can.
- **ReadIndex without a clock** needs a round trip that starts after the read. In `peak` a node has about three such reads in 5 ms, for six peers. Choosing peers that cover several
  would save an estimated 40% of those packets, or 12 µs, for 2.5 ms of latency. It was not built.
- **The thread's CPU clock** takes 5 µs. Wall time would count preemption as a tenant's load.
- The rest is over a hundred functions of about 1 µs each.
