# 533: Concurrent snapshots of small shards aborted a node under `RLIMIT_DATA`

**Found by** the control run for 532. A node with 32 cores, a limit of 1 GiB and 200 items in 32 shards aborted a few
seconds after its last write, in an allocation of 6 MiB.

**Cause.** Each writer of index files allocated 6 MiB before it had any content, and a save has two at a time.
`RLIMIT_DATA` counts untouched memory, and all shards saved concurrently. The first guess, a build of a payload index,
was wrong.

**Fix.** The buffer grows on demand up to 256 KiB, and only then gets its full size. It still has no reservation.

**Cost.** A large save copies up to 256 KiB more for each writer; not measured.

**Test.** `small_section_does_not_allocate_the_target_file_size`.
