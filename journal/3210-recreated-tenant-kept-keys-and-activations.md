# 3210: A recreated tenant kept its former keys and activations

**Found by** an independent test of writes.

**Symptoms.** A client refilled a deleted and recreated tenant under its earlier idempotency keys, got 200, and stored nothing. An upsert with only the default generation got 400.

**Cause.** A deletion keeps the tenant's record and the results of its writes.

**Fix.** From cluster version 5, a creation that clears a deletion mark resets the activations, and stores its log index. The retry of an upsert with an earlier result gets 409, as it does from a
recreated collection. Applying it instead would let a delayed request revive deleted items. Retried deletes keep their first answer, since a 409 would invite the client to delete again.

**Remaining.** The results on the shards of an earlier layout are not checked, which includes a recreation with another size. A tenant that is only emptied, without a mark, is not recreated, and repeats its first answers.

**Tests.** `refill_of_a_recreated_tenant_under_an_earlier_key_is_refused`, `recreated_tenant_has_the_default_activations`. They were not run without the fix.
