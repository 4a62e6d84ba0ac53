# 1215: The time to readiness was quadratic in the tenant count

**Found by** the independent test of the operator's tools; a regression from [1026](1026-readiness-with-small-tenants.md).

**Symptom.** A restarted node served within 1.3 s, but `/readyz` passed 8, 22 and 60 s later with 10,000, 20,000 and 40,000 tenants in one shard.

**Cause.** Before each step, the index workers asked whether the index is still in its files. That scanned all tenants that had been copied already.

**Fix.** The index keeps a queue of its loaded tenants, and the check removes each one that it finds copied. A table never returns to its files.

**Result.** With 20,000 tenants, the index threads used 0.7 CPU s instead of 22.

**Cost.** Four bytes for each tenant during the load.

**Test.** `tenants_that_have_left_their_files_are_not_checked_again`.
