# 441: A move that overlapped a drop lost vectors

**Found by** the independent test of routing.

**Symptom.** Vectors that were attached during a move were absent after it.

**Cause.** A row key has one bit for each generation's index. A row that gained one generation while an earlier one
was dropped kept its key, and was not copied again. The home shard had the drop at Begin, so the schemas were equal at
the freeze.

**Fix.** The check of journal 440.

**Cost.** None beyond that check.

**Test.** `move_that_overlaps_an_addition_or_a_drop_keeps_a_concurrently_attached_vector`.
