# The retry of an activation that precedes force-rejoin

## Problem

After `force-rejoin`, the keyed retry of an activation for all tenants applied again on the overridden shard, and undid the later deactivations of its
tenants: 4 of 12 in the script of journal 2390. The router saw only that the default was current, as it also is after an attempt that has missed that shard.

| Option | Verdict |
|---|---|
| Skip the shard if the other shards' results are duplicates and it has the default (journal 2390) | Rejected without a build. A shard counts as overridden for good. At any later time, an activation that resets tenants and whose first attempt ended after the intact shards would be acknowledged without reaching it. |
| Skip it if the other shards applied the change before the override | Not enough. The schema's recovery repeats only an activation that changed the default, so any other would be acknowledged without effect. |
| Record for each tenant whether its activation is newer than the override | Exact, but a change of the snapshot format and of moves. Not built. |
| **Record the override's epoch in the result, and whether the default changed** | Two fields of the recorded response, at cluster version 4. No additional round trip. The refusal has its epoch in `layout_epoch`: a new field grew `Error` to 128 bytes, which clippy refuses. |

Before an overridden shard serves, all shards have raised their layout epoch to the override's. So a result with a lower epoch precedes the recovery.

| The other shards' results | The overridden shard |
|---|---|
| The change is superseded | Is skipped, as before |
| One follows the override | Applies the change, as before |
| All precede it and changed the default, which all shards have | Is skipped: its recovery has repeated the change |
| All precede it, otherwise | Is not changed, and the write gets `OUTCOME_UNKNOWN` with the advice to use a new key |

The greatest epoch of the results counts, because a shard that was added later may not know the epoch.

The script had 4 violations before and 0 after (one run each). It is now `retry_of_an_activation_keeps_later_deactivations_on_an_overridden_shard`,
which also covers the last row, and a new activation that leaves the default as it is.

## Limits

These follow from the code and were not run.

- If the shard lost both a change of the default and the keyed change that reversed it, its recovery repeats neither. The retry succeeds, and the
  shard's tenants keep the activations that they had on its disk.
- If the first attempt also missed an intact shard, or all shards were overridden, the retry applies as a new write on the shards without a result.
- Epochs are at least the Unix time in seconds. If a second shard's override has no greater epoch than the first, a change between them counts as following both.
