# 3415: A backup waited forever for its source's disk or memory

**Found by** an independent test of the operator's tools (the disk), and by a code review (the memory).

**How it showed.** While `fsync` hung on one follower, all writes were acknowledged, but no point was added for 70 s, the status had no error, and `raftvec backup` did not end.

**Cause.** The node answered pings, and neither the reservation nor the save of a snapshot had a limit, so no other replica was tried. By reading, neither had an upload's wait for memory.

**Fix.** The node fails both steps once its log's disk has been stalled for 5 s. A fixed timeout would not do, since a large save takes minutes. An upload fails after 15 s
without memory. Either failure makes the backup take the next replica, and is reported if none remains.

**What remains.** A hung disk goes unnoticed while the node writes nothing to its log. A long save on one shard still delays the capture of all. A point can still reuse an object
that was damaged within its [verification period](2031-verifying-reused-objects.md).

**Tests.** `points_continue_from_another_replica_while_the_disk_of_their_source_hangs` and `upload_to_a_bucket_fails_instead_of_waiting_forever_for_memory`. Both fail on the binary of 0.4.0.
