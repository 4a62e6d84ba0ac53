# 403: A keyed retry raced with its router learning of a move

**Found by.** The independent test of resharding.

**Symptom.** A deleted item returned once in 400 to 7,600 bursts of retries.

**Cause.** The router looked for a retired layout and then for the current one, and released the lock in between. An
insertion there made the write skip the shard that had its result.

**Fix.** `LayoutCache::select_next` answers both under one lock.

**Cost.** None.

**Tests.** `insertion_during_a_selection_skips_no_layout` queues a writer while the first lookup holds the lock.
