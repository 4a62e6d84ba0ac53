# 1218: A restore was refused for memory that only cached vectors

**Found by** the independent test of the operator's tools; a regression from the reservations of restores.

**Symptom.** A node used 209 of 368 MiB, mostly for original vectors, and refused a restore that needed 159 MiB with `MEMORY_FULL`.

**Cause.** The reservation counted evictable vectors as used, and nothing evicted them for it.

**Fix.** If a refused reservation would fit without the cached vectors, the cache counts it for 5 s as in [1217](1217-vector-cache-took-reserved-memory.md).
The node answers `OVERLOADED`, which the command retries for 10 s. It does not grant the reservation in advance, because an eviction may need a snapshot
that a full disk prevents. The commands of earlier releases do not retry, so they cause no eviction.

**Cost.** The restore starts after the eviction. If that takes over 10 s, the command must be repeated.

**Test.** `restore_evicts_cached_vectors`.
