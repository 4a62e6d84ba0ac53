# 455: Export and import changed float16 cosine vectors

**Found by** the independent test of the operator's tools.

**Symptom.** Some vectors differed in the last bit after an import, and `restore-items` overwrote them again in each
run.

**Cause.** A rounded vector's norm is not 1 in float32, so an upsert normalized it again.

**Fix.** From cluster version 3, a vector is stored unchanged if all its values are float16 numbers and its norm is
within float16's rounding of 1.

**Cost.** One more copy of each float16 cosine vector during apply; it was not measured.

**Test.** `float16_cosine_vectors_that_are_stored_again_keep_their_bits_from_cluster_version_3`.
