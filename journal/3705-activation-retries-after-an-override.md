# 3705: Two wrong outcomes of a keyed activation's retry after an override

## Problem

An independent test of moves confirmed two limits of [2460](2460-keyed-activation-that-precedes-an-override.md).

1. If the first attempt had missed an intact shard, the retry applied on the overridden shard too, and undid a tenant's later activation.
2. If the shard had lost a deactivation and the keyed activation that reversed it, the retry was acknowledged and had no effect there.

## Causes and fixes

1. The greatest epoch among the other shards' results dated the change, and the missed shard's result is new. Now the least epoch among the initial shards' results does. The greatest was chosen
   because an added shard may lack the epoch, but every initial shard has it.
2. The router inferred from the other shards' `has_changed_default` that the recovery had repeated the change. From cluster version 5 the shard records, for each generation, the last override whose
   recovery changed its default. The retry succeeds only if that override follows the first attempt, and otherwise gets `OUTCOME_UNKNOWN`.

Always returning `OUTCOME_UNKNOWN` needs no state, but fails the common retry, which the manual promises to succeed.

## Cost

One map entry for each such generation in the snapshot, and one more read in such a retry. At cluster version 4 no record exists, so the retry gets `OUTCOME_UNKNOWN`.

## Limit

If every initial shard has lost the result and an intact added shard has it, the retry still applies as a new write. The router finds added shards only through the recorded responses, and
asking all of them would apply a superseded change on a shard that was added since. This follows from the code and was not run.

## Tests

`retry_that_is_new_to_an_intact_shard_keeps_later_activations_on_an_overridden_one` and `retry_of_an_activation_that_the_recovery_has_not_repeated_is_not_acknowledged`.
Both failed in a build with the fixes disabled.
