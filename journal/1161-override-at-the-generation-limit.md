# 1161: The recovery after an override discarded vectors at the generation limit

The fix was reverted, with its test, in [1163](1163-recovery-dropped-a-needed-generation.md).

**Found by** the author of [1142](1142-override-discarded-vectors.md), as a limit.

**Symptom.** A collection with 8 generations dropped one and added another. The target of a lost move was rolled back to before that.
None of the 20 recovered items had a vector of the new generation.

**Cause.** The target still had 8 generations, so it could not add the source's.

**Fix.** At the limit, the target repeats a drop that a source has applied, if no tenant has its only vectors in that generation. It
prefers an inactive one.

**Cost and limits.** If the dropped generation was active, repeat the activation of its successor. A second source that precedes the
drop loses its vectors of that generation.

The vectors are still discarded if every such generation has some tenant's only vectors
(`override_discards_vectors_at_generation_limit.py`): a row key has 8 bits for generations, so one of the two tenants must lose them.
They are also discarded if the target has the name with another specification. A name is never reused, and a move needs equal schemas,
so the reproduction needs a disk from before an earlier override (`override_discards_vectors_of_redefined_generation.py`). No fix was
attempted: replacing the target's generation would delete its other tenants' vectors.

**Test.** `recovery_at_the_generation_limit_repeats_a_lost_drop_that_deletes_no_only_vector`.
