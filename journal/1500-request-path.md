# The request path: ReadIndex, idle saves and polling

## Problem

A stress test of 0.3.0 found that 18 to 28% of a server's CPU is search. The gate is 300 µs per query outside
the index and the row store, from 720, on nine one-core nodes. **That setup was not run here, and these changes
do not reach the gate**: on a smaller setup they remove about a third of that cost, or a quarter without the saves,
whose gain is temporary.

## Method

Three one-core nodes with TLS, 400,000 rows of 9,000 declared tenants in 48 shards (3.6 shard requests per
query), data on tmpfs. Ten clients sent 1,200 Poisson queries/s, 20% of them without a token, and 200
upserts/s. Each run restarted from the same files and was sampled with `perf record -g` from second 6 to 15.
Each node has three times the groups of the nine-node setup, so costs per group weigh more.

The machine had a load of 70 to 170 on 32 cores, and no hardware counters. One binary took 941 to 1,603 µs per
query. Dividing by the load generator's CPU failed too, because batching adapts to the latency. The figures
below are therefore **multiples of the same run's time in `Shard::read_until`**, which does the same work in
every variant. That took 260 to 450 µs per query.

## Profile

| Multiple of the search time | Before (2 runs) | After (3 runs) |
|---|---|---|
| Saves | 0.52, 1.03 | 0.09–0.16 |
| Raft and ReadIndex | 0.83, 0.86 | 0.44–0.45 |
| Peer sockets and TLS | 0.30, 0.31 | 0.14–0.15 |
| Index threads | 0.35, 0.40 | 0.28–0.31 |
| Client sockets, TLS, h2, multiplexing | 0.46, 0.50 | 0.53–0.54 |
| Decoding, admission, scheduling, encoding | 0.47, 0.48 | 0.45–0.47 |
| tokio and `epoll_wait` | 0.44, 0.54 | 0.36–0.38 |
| **Total, with the search** | **4.59, 5.13** | **3.38–3.56** |
| Total in µs | 1,333, 1,630 | 1,136–1,235 |

A third profile of the old binary, 17 s after its start, had a total of 5.04. In single runs, system calls per
query fell from 31 to 23, and socket writes from 5.1 to 3.3.

## Changes

Each row switches one change off in the new binary; three alternating runs each. The figure is the sum of Raft,
peer sockets and tokio, which was 1.61 and 1.68 before.

| Variant | Runs | Socket writes per query (one run) |
|---|---|---|
| All on | 0.93, 1.00, 1.00 | 3.3 |
| Without read rounds that bypass Raft's tasks | 1.25, 1.27, 1.30 | 4.5 |
| Without a common tick for the 200 ms refresh | 1.02, 1.13, 1.20 | 3.0 |
| Without a yield before a request's flush | 1.05, 1.06, 1.08 | 4.0 |
| Without answering small requests in the connection's task | 0.96, 1.02, 1.04 | 3.7 |

The last gain is within the noise, except on peer sockets alone (0.17–0.19 against 0.15–0.16). Polling only the
woken futures of a replica, and the changes to the periodic checks below, had no switch and no measurement
of their own.

**Read rounds.** A round cost about 165 µs in user space. The leader's own rounds were the dearest: two
heartbeats, and a turn of Raft's task on three nodes, each with a flush of its metrics.

- A follower's request already carried its vote. The leader now answers from its log summary if its last entry
  is committed and of its term. With an entry in flight it still asks Raft: the stored commit position could
  lag behind one that a follower has already learned.
- From cluster version 4, the leader asks one follower for its vote (`GetVote`), which gives the same proof:
  a majority held the vote after the read arrived. The response carries the incarnation header, and an
  unconfirmed disk gives no vote. No clock is involved; a timer only starts the fallback to heartbeats.
- The follower is the one whose last heartbeat was fastest. Asking both would cost a cancellation frame, and a
  fixed one would add the farther zone's latency. Neither was built.
- `replaced_leader_that_reaches_its_followers_answers_no_stale_read` failed when the leader was changed to ignore
  the value of that vote.
- The periodic rounds remain heartbeats, because they renew the followers' timers. Five voters always use them.

One ReadIndex message for a pair of nodes was not built. It would still need each group's vote and commit
position, so it saves only framing and system calls, which the shared tick and the yield save without a new
message.

**Idle saves.** The first guess was that saves were due to the recovery budget. The node's log showed 20 saves
a second instead, of 2 to 6 MB each: any pause of a second between writes saved the open segments again, until
the group's burst of 128 MiB was used. Such a save now waits for 1 s per 100 kB of the last one, at most 30 s. The
recovery budget is unchanged. The gain applies while a burst lasts, that is for the first minutes after a start
at this rate; afterwards the write budget limited the old policy too.

**Scrub.** Its 16 MB/s applied to each group, so 16 large replicas would read 256 MB/s continuously. It now applies
to the node. A pass over 56 GB then takes an hour instead of four minutes. No run was large enough to measure this.

**Periodic checks.** Three threads cloned every generation's segment list at each poll: 8.6% of an idle
node with 500 groups. They now clone only generations with work. A node's report read each replica's status
twice, the second time for 10% of that node's CPU. A field's index map was replaced at each refresh, which
makes `ArcSwap` visit all threads.

**Deleting a tenant** scanned all tenant records for ids to release. The table now keeps those names in a derived
set, so apply gives the same results. The CPU per deletion beside 40,000 tenants, over that beside none, fell from 5.6
(0.3.0) to 1.4; it was 1.2 beside 400. One run each.

## Roofline and what remains

A query here needs an estimated 1.6 client messages with their replies, and 0.7 read rounds. A `writev` took 22 µs on this
virtual machine, and a message with its TLS and its receipt about 30. With decoding, the floor for this traffic is about 150 µs,
against about 700 outside the search and the index threads now. No function in user space has more than 2%.
By expected gain:

1. **Fewer shard requests.** Decoding, admission and encoding cost 45 µs for each, spread over dozens of cold
   functions: two reads of the thread's CPU clock (1.5% of all CPU), the size estimate through `prost_reflect` (1%), and
   several lookups of the tenant. One call for all shards of a node would share them and the query vector.
2. **Client sockets** (180 µs): hyper, tonic and h2 take about as much as the kernel. Only fewer messages help.
3. **Heartbeats and ticks for each group**: five rounds a second on each leader, and openraft's tick on each replica.
4. **Saves rewrite the open segments.** Appending to their files would remove the fixed cost.
5. **Idle nodes** used 0.12 cores with 500 groups before the last changes, against a target of 0.02: reports 29%, the vector
   cache 18%, leader tasks 9%, snapshot checks 8%, index polling 8%. All of them visit every replica; they need a set
   of the replicas that have changed.
6. **The client** is unchanged. Its profile is flat: 25% in system calls, 6% decoding hits, 4.5% in the allocator.
   One message for a node would help it as much as the server.
