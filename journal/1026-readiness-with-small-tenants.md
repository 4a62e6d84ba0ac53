# 1026: Small tenants kept a restarted node unready

**Found by** the independent test of the fixes of overloads; a regression from [931](931-cold-replicas.md).

**Symptom.** With 3,000 small tenants and an import into another collection, `/readyz` failed for 9 to 72 s after a restart, against 1.6 s without the import.

**Cause.** Readiness waits until each index is in memory. That takes several short steps for each tenant, and each step alternated with a link
batch or a calibration step of every other replica.

**Fix.** While a replica that is loading its indexes has work, the others get no step.

**Cost.** Their linking waits meanwhile.

**Test.** `other_replicas_get_a_step_only_once_the_loading_ones_have_no_work`.
