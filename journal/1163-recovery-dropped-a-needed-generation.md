# 1163: The recovery after an override dropped a generation that another tenant needed

**Found by** the independent test of [1161](1161-override-at-the-generation-limit.md), whose fix caused it.

**Symptom.** Two tenants had moved to one target with 8 generations. One source preceded the drop of `v1`, and the other followed it.
All 20 items of the first tenant arrived without a vector.

**Cause.** The second tenant's preparation repeated the drop. It checked only the rows that the target already had, and the first
tenant's rows, which had only `v1` vectors, came later.

**Fix.** The change of 1161 is reverted: a recovery drops no generation.

**Rejected.** Checking the other sources first. Each tenant has its own plan, several nodes recover at once, and a later override can add a source.

**Cost.** The bug of 1161 is open in full again: a target with 8 generations discards the vectors of a generation that it lacks, even if
it could drop another (`override_discards_vectors_at_generation_limit.py`).

**Test.** `recovery_at_the_generation_limit_drops_no_generation`.
