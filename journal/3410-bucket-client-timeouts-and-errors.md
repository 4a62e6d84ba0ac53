# 3410: A slow link failed every backup to a bucket

**Found by** an independent test of problems that users of similar systems report, and by a code review.

**How it showed.** On a steady link of 0.7 MB/s, every backup of 50 MB failed with "error sending request". A request that timed out was never repeated.

**Cause.** `object_store` limits a whole request to 30 s, and a node sends four parts of 8 MiB at a time. The limit for retries was 30 s too, counted from the first attempt.

**Fix.** The [HTTP layer](3403-delayed-record-completed-a-backup-without-files.md) replaces that limit. A response may pause for 30 s at a time, and is read whole there, so
that a stalled body is retried too. An upload gets 1 s more for each 64 KiB. Retries start for 170 s. The error names the timeout and `AWS_TIMEOUT`, which
restores a limit for whole requests.

Watching an upload's progress was rejected without a trial: the socket's buffers take megabytes at once, and then show nothing for as long as the link needs for them.

**Cost.** A stalled part is noticed after 158 s instead of 30 s. A command reports a store that accepts connections and never answers after about 180 s.

**What remains.** A node needs 256 KiB/s for its four uploads. The conditional PUT of a record is not repeated after a timeout.

**Test.** `timeout_grows_with_the_body_and_leaves_the_change_unresolved`. The finder's script fails on 0.4.0.
