# 440: A move that overlapped a rename deleted vectors

**Found by** the independent tests of resharding and of routing.

**Symptom.** After a finished move, most of the tenant's items had no vector.

**Cause.** A source that had not applied the rename exported the empty name, and the target stored those items without
the vector. The source's schema was compared only at the freeze, when the rename had reached it.

**Fix.** Before the first copy, the coordinator describes each source, and aborts the attempt unless it has the
generations that the home shard had at Begin. Names are never reused, so equality then and at the freeze excludes a
rename or a drop in between. The check is in the coordinator, so it needs no cluster version. Resolving the alias in
the import was rejected: it changes apply, and misses the drop of journal 441.

**Cost.** One read of each source for each attempt.

**Test.** `move_that_overlaps_a_rename_keeps_the_vectors` delivers the rename to each shard before each call of the
move.
