# The retry of a change for all tenants, after force-rejoin

## Problem

An overridden shard regains the schema of the others, but not their results (journal 1480). The keyed retry of an activation was a duplicate on the
others and new on that shard, where it undid a later deactivation. Payload indexes and the tenant policy can be reversed in the same way.

| Option | Verdict |
|---|---|
| Copy the results with the schema | A record does not say whether it is of a schema change. In a collection without tenants, lost upserts would be acknowledged. |
| Refuse such keyed changes on that shard for 16 minutes | A new change would apply on the other shards only. |
| Ask all shards for their results first | Every keyed change pays a round trip, and fails differently while a shard is down. |
| **The overridden shard leaves the decision to the router** | Nothing changes for a collection without an override. |

The router sets `requires_intact_results`. A shard that was ever overridden and has no result refuses, without a record. Once the other shards have
succeeded, the router describes all. If none has the change's value, a later change has superseded it, and the write succeeds without reaching
that shard. Otherwise the router repeats it without the flag. So a new keyed change costs such a collection two more round trips.

## Limits

- If the value is still current, the retry does apply on the overridden shard. It then resets a tenant there that has changed its own activation since
  the override. The router cannot tell that from an attempt that had not reached the shard, whose retry must apply. Journal 2390 reproduces it, and journal 2460 fixes it.
- If all shards were overridden, no result remains, and the retry is a new write.
- Routers of 0.3.0 do not set the flag.

Tests: `retry_of_a_superseded_change_does_not_apply_on_an_overridden_shard`, `overridden_shard_gets_a_change_only_if_the_other_shards_still_have_it`.
