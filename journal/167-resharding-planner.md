# 167: The resharding planner

## Problem

Moves exist (journal 166), but an operator had to request each one. A collection of one shard should
use added nodes by itself, and a tenant should split as it grows, without oscillation and without
disturbing clusters that gain nothing from it.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| What to balance | Item counts | Query CPU. Splitting adds no query capacity, since every part gets every query, and read replicas follow load in seconds without copying through a log. Bytes would be more exact, but no tenant's bytes are counted. |
| Where it runs | The leader of the collection's first shard, from a description of all tenants | The catalog leader, from heartbeats. They would have to carry tenant lists, and its state is copied to every node. |
| When to add shards | Up to one for each node, of at least 100,000 items, and only with more nodes than replicas | Always: on three nodes every node holds every item already, so it would only add fan-out. |
| What to move | The largest part that leaves its source no smaller than its target | The part that minimizes the difference. It may overshoot, and the next change of sizes moves it back. |
| Existing collections | They opt in | Automatic after the upgrade. The Rust client of 0.1.0 cannot reach an added shard, so programs would fail minutes after the last node restarted. |

The planner has no memory. A balancing move lowers the sum of squared shard sizes, and a split or merge
gives parts that trigger neither, so it ends. In `tests/planner.rs`:

| Input | Moves | Items copied | Result |
|---|---|---|---|
| 1 M items, 200 tenants, 1 shard, 9 nodes | 85 | 855,041 | 9 shards of 96,788 to 170,125; the largest is one tenant |
| 150 M items, 9,000 undeclared tenants, 48 shards, 144 nodes | 654 | 86.6 M | 144 shards of 0.53 to 2.63 M |
| Then 40 rounds in which each size varies by up to 5% | 7 | | |

## What the fault workload found

- **The planner merged declared tenants.** Its first rule for the least number of parts used the
  declared item count. The main workload declares three shards for a few thousand items, and the planner
  merged them at once. The floor is now the number of shards that the user asked for.
- **The list of earlier layouts had no bound.** A retried write visits each, and the workload moves a
  tenant several times a second. Asking them concurrently would still cost one log entry each, and the
  list travels in errors. A tenant can now move 16 times in the deduplication period.
- **The workload first missed `OmitMoveDependencies`.** The routers that read on one node also sent
  unrestricted reads, which taught them each new layout at once. A fixed test now isolates a replica of
  the source, and shows the deleted item with that bug and a refusal without it.

The history checker orders writes by the positions of fixed shards, and takes a version as a position.
Teaching it moves would have changed most of its rules. The moving tenants have one client each instead,
whose model is exact. Concurrent writers of one key during a move are covered only by the model checker.

## Results

The gate was to spread 1 M items in 200 tenants from three nodes to nine within five minutes, without a
failed request. It takes 21 to 26 s ([measurements](../docs/internals/resharding.md#measurements)). The figures
for 150 M items above are from the planner alone; no cluster of that size has been resharded.

Twelve runs of `raftvec-bench faults`, on a debug build with the planner on, had 536 faults and 1,918
moves, and no safety violation. Two broke `Liveness`:

- The workload's cycle of read replicas left no instant without a replica move, which the check for a
  healthy cluster needs.
- A node that was killed 0.4 s after a start, with a flipped bit in a log file, did not open its log in
  the 92 s after the next start. The cause is unknown. Resharding starts after that point.

The second did not recur in 7,500 starts of a single node with kills, erasures and flipped bits, nor in
160,000 starts with an empty log. Six later runs, with the workload corrected, had 367 faults and 1,228
moves. One was valid. A time limit ended the other five, whose only violations were the missing final
reads and one read of a write that was still in progress.
