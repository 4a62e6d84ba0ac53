# 1141: The recovery after an override reset a tenant's activations

**Found by** the independent test of the recovery after `force-rejoin`.

**Symptom.** A tenant had activated `v2` and deactivated `v1`. After a move and an override, `v1` was active and answered its queries.

**Cause.** The plan took the activations and the deletion mark only from the shards of the newest layout, which had lost them.

**Fix.** If none of those has switched, the plan takes them from the members of the latest layout that remains. The mark is kept
only if no shard reports a row. A target stores the activations when it is prepared, because a source loses them at its switch and
the plan may be repeated after that.

**Cost and limits.** A home shard that has lost every move reports the tenant only with the hashes of its ids, which takes a scan.
A plan that is repeated after the source's switch lacks the deletion mark, so the tenant then exists without items.

**Tests.** `recovery_keeps_the_activations_of_a_source`, `recovery_keeps_the_deletion_mark_of_a_source`.
