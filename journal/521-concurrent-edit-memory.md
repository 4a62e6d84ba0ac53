# 521: Several leaders admitted edits against the same memory

**Found by** the independent test of storage. Three edits under three leaders aborted all nodes, and again at each
start.

**Cause.** A leader reserved only in its own process. Each follower reported the same free memory to all leaders.

**Rejected.** Reserving on followers when the first entry applies is too late: concurrent edits have all committed by
then. Stopping the steps for good would block the tenant's deletes.

**Fix.** Before a large write, the leader commits a no-op with a `GrowthAnnouncement`. A follower reserves when it
receives it, and reports its memory less the other shards' reservations. The leader proposes the write only if the
following reports have room. The reservation shrinks with the steps, and ends with a second announcement or a timeout.
Earlier releases skip the field, and no replicated state depends on it.

Edits that have already committed must finish. Above the growth limit their steps slow down, replicas replay them one
at a time, and saved payloads leave memory. A load leaves the payloads that do not fit on disk.

**Cost.** One more commit before such a write and one after it. Competing writes can all be refused. A voter that is
down, or takes over 1 s to answer, has no reservation.

**Tests.** `leaders_do_not_promise_the_same_memory_to_concurrent_edits`,
`node_starts_with_committed_edits_that_exceed_its_memory`.
