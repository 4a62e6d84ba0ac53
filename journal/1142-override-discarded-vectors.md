# 1142: The recovery after an override discarded the vectors of a lost generation

**Found by** the independent test of the recovery after `force-rejoin`.

**Symptom.** A collection had migrated to `v2`, and the target of a move got an empty disk. All 200 recovered items had no vector.

**Cause.** The import omits the vectors of generations that the target lacks, and the source then deletes its rows.

**Fix.** The preparation has the sources' schemas. A target adds their generations, unless it has dropped them. An unnamed
generation is renamed first. If every source has dropped it, it gets the first of their dropped names.

**Rejected.** Adopting a source's whole schema: its drops would delete the only vectors of the target's other tenants.

**Cost and limits.** The added generations are inactive by default. The vectors are still discarded, with an error in the log, if
the target has reached the limit on generations or has the name with another specification.

**Test.** `recovery_keeps_the_vectors_of_a_generation_that_the_target_has_lost`.
