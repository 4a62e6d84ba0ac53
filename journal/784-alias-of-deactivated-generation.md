# 784: A client without a vector name reached the old generation with the new model

**Found by.** The independent test of routing.

**Symptom.** With `v2` active and `v1` deactivated, unnamed queries of the new model got 200 and wrong neighbors.
Before the activation of `v2`, an unnamed upsert stored a vector of the new model in `v1`.

**Cause.** The empty name stayed an alias of `v1` until the drop.

**Fix.** From cluster version 3, a query, upserted item or vector update whose only vector is unnamed is refused
while the alias's generation is inactive for its tenant. The manual switches the queries before the deactivation.
An item that also names `v2` comes from a writer that knows both models, and stays valid.

**What no fix can decide.** While `v1` is active, the old application and one that has changed its model without
naming it send requests that differ only in their floats. With equal dimensions, any floats are valid for either
model, and the server has neither the models nor the embedded text. Any rule that refuses the second client refuses
the first, which the manual promises to serve and `test_first_migration_has_no_outage` checks. The script keeps
this case.

**Cost.** An unnamed reader that is still running at the deactivation fails then, instead of at the first upsert
without `v1`. Activating `v1` again restores it.

**Tests.** `alias_of_a_deactivated_generation_is_refused`.
