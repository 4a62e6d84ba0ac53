# 881: A deletion that overlapped a stalled creation was undone, or applied twice

**Found by** the independent test of the core.

**Symptom.** A creation stalled on a dead node. A deletion returned `true`, yet the collection existed
afterwards. The retry of such a keyed deletion could delete a later collection.

**Cause.** The deletion counted the unfinished collection as existing, while the creator went on repeating
its request. Aborting a creation removed every request record with its UUID, also the deletion's.

**Fix.** A deletion aborts an unfinished creation and returns `false`, so it is ordered before the creation.
If the activation commits first, it deletes the collection as before. An unfinished restore is still
deleted. An abort removes only the creation's own record.

**Rejected.** A random id for unkeyed creations alone: an abort removes its record, so the creation would
still follow a deletion that returned `true`.

**Cost.** A deletion cannot cancel a creation whose request is still running.

**Tests.** `deletion_during_a_stalled_creation_precedes_it_and_applies_once`,
`aborted_creation_keeps_the_records_of_other_requests`.
