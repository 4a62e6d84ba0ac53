# 2260: Moves across leader changes

**Problem.** A new leader of a tenant's home shard aborted the running attempt, and five aborted attempts failed the move. The planner then left the tenant alone for five minutes. On 144 machines the tenant
grew to 6 M rows on one shard, and the load needed an operator (journal 2101).

## Where the copy continues

The former leader never stopped copying: its router reaches every shard from any node. Only its successor's cancel ended the attempt.

| Option | Survives | Cost |
|---|---|---|
| **The attempt stays on its node, which sends heartbeats** | Transfers, elections, and pauses of under 5 s | No new step, state or safety argument. If that node stops, the copy starts again 5 s later. |
| The successor adopts the hidden partitions (not built) | Also the loss of that node | The map from the sources' row keys to ids dies with the coordinator, so every row must be read on both sides and compared by content. The old coordinator's imports and freezes need a fence that keeps the rows, which changes apply and the recovery after an override. |

The heartbeat is the throttle's step of journal 2130. It now goes to the home shard and the targets too, with `false` where it throttles nothing. A leader that wrongly waits or wrongly cancels only loses time, and the model checker
already lets a coordinator fail at any step while its messages stay in flight.

**The wait must not lengthen a freeze.** A successor that finds its shard frozen cancels at once, unless it has just had a heartbeat. For that test to be complete, the home shard freezes before any other shard that holds the tenant. It costs
one commit when the home shard is one of several. A leader change within the freeze, about 0.1 s, therefore still restarts the copy.

## The other changes

- An attempt that lost its coordinator is not counted. The cancel's reason marks it, so no format changes, and that reason is sent only from cluster version 4. A step that times out still counts, which bounds the freezes.
- The planner retries a failed move after 5 s, doubling to five minutes.
- A leader that receives heartbeats reports it. Its shard then gets no planned transfer of leadership and no rebalancing.

## Real processes

`scale --rows 1500000 --tenants 6 --shards 6`, undeclared, with a target of 250,000, on six nodes that shared four cores of a busy virtual machine. While a move was copying, its home shard's leader was paused for 2 s, about every 5 s. One run each.

| | Pauses | Aborted attempts | Moves finished; failed | The largest tenant, of 612,000 rows |
|---|---|---|---|---|
| Before | 11 | 11 | 1; 2 | Stayed on one shard |
| After | 9 | 0 | 2; 0 | Split in 33 s, in one attempt |

No write failed and no answer was incorrect in either. The heartbeats alone explain the difference, since no attempt was aborted. `tests/test_moves.py` pauses and kills the leader during a copy.

## What remains

The forecast of a load lives on the leader of shard 0. Its successor must see the collection grow fourfold again, and until then splits only at 1.5 times the target.
