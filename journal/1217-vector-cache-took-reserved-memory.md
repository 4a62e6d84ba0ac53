# 1217: Cached vectors took the memory that a restore had reserved

**Found by** the independent test of the operator's tools; a regression from the reservations of restores.

**Symptom.** A restore was interrupted after 4 of 16 shards, which then loaded their vectors. Writes to another collection were refused, and so was each
repetition of the restore.

**Cause.** The vector cache compared only the used memory with its thresholds. The command also checked the available memory although the node held the reservation.

**Fix.** The thresholds for loading and eviction include the reservations of restores. The command checks only the nodes of earlier releases, which cannot reserve.

**Cost.** Vectors leave memory when a restore starts, not when it loads, and stay out while an abandoned restore holds its reservation.

**Test.** `cached_vectors_leave_the_memory_of_an_interrupted_restore`.
