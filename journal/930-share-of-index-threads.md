# 930: An overload starved the work that would end it

**Found by** the independent test of load. Beside saturating queries, vector loading got 5 to 9% of a core and
linking 14 to 18%, where the docs promise 40%.

**Cause.** The budget is only an upper limit. The lower one was a nice value, which gives 39% against one runnable
thread, and a node runs up to 17 for each core. Late reads of vectors on disk also reported no backlog, so
they slowed neither saves nor transfers.

**Fix.** An index or loading thread reads its time in the run queue. While it is behind 40% of its runnable time, it reserves
a core, and blocking query threads start jobs only on the others. It is owed at most twice their CPU time, so a wait that
another process causes pauses nothing.

**Rejected.** A negative nice value needs a privilege. A fixed CPU limit for queries would idle the core while the
loader waits for the disk.

**Result.** Overloaded one-core nodes under 1,400 writes/s gave linking 27 to 37% instead of 17 to 22%, in one run each on a busy
virtual machine. The runtime's, the log's and the apply threads never pause, so the share can stay below 40%.

**Cost.** Slow reads and large requests wait while an index thread catches up by at most 20 ms of CPU time. A running job is not interrupted.

**Tests.** Those of `deficit.rs` and `query_gate.rs`, and `late_read_of_vectors_on_disk_is_reported`.
