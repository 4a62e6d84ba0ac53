# 1121: Thread stacks exhausted RLIMIT_DATA

**Found by** the independent test of memory limits. Bursts of 500 gets on one stream took a full node on four busy
cores from 27 to 112 threads, whose stacks took 175 MiB of `RLIMIT_DATA`. It aborted.

**Cause.** The scheduler's lanes may run 20 jobs for each core, but the limit leaves room for four stacks. They also used
tokio's blocking pool, which starts a thread whenever none is idle yet, and so exceeds the number of jobs.

**Fix.** Each lane has its own threads. It starts more than two for each core only while the usage is within the first
quarter of the headroom. The HTTP router offloads at most two computations for each core at a time.

**Rejected.** `max_blocking_threads`: snapshots and catalog files share that pool, so reads and saves would wait for each other.

**Cost.** A node that is short of memory runs fewer reads concurrently, and a tenant may then wait for another's scan.
The effect on throughput was not measured. The threads that save snapshots are still not charged.

**Test.** `jobs_share_the_threads_for_which_there_is_memory` and `threads_get_a_quarter_of_the_headroom`.
