# 007: Snapshot files and their transfer

## Problem

A shard has hundreds to thousands of files, mostly of 1 to 32 MiB, and index files of up to about
1 GB. Row files are identical on all replicas; each index file exists on one. A save must cost what
changed. A transfer must use both peers, survive the death of either end, and move less than twice
the snapshot's bytes. No damaged byte may be loaded or sent.

## Decisions

Only the chosen options were built. The others were rejected by the reasoning given.

**BLAKE3 for names, XXH3 for blocks.** On one core here, BLAKE3 hashed 4.8 to 5.9 GB/s and XXH3 12
to 24 GB/s. XXH3 alone would be faster, but a file with a known name is not written again, and
clients choose its bytes: a constructed collision would replace one file's rows with another's. The
name is computed once, when saving. Loading and transfer, which decide recovery time, use only XXH3.

**Each block's checksum includes the file's name and the block's index.** The alternative was a hash
tree, with the name as the hash of the checksum table. That needs the table before the first block
can be checked, and a damaged table invalidates the whole file. With self-contained blocks, three
features are one mechanism, "fetch the blocks that do not verify": resuming, repairing a damaged
file, and combining donors. There is no progress file that could disagree with the data. The cost
is that a peer could forge a block; peers are trusted with the log anyway.

**Pull by block.** One stream per file would tie a 1 GB file to one connection and one donor, and
need its own resume offsets. With 1 MiB requests, sending each to the donor with the fewest
outstanding ones balances the load without estimating speeds. Files that only one donor has get
their own queue; in a single queue, the index file would take every slot and idle the other donor.

**Resume an older snapshot instead of taking the newest.** A donor under writes replaces its index
file at each save, so a restarted receiver that always took the newest offer would start that file
again. The donor keeps an offered snapshot for 60 s after its last use.

**Change snapshot when the index's donor dies.** The rows could be completed from the other donor,
but the index would have to be rebuilt: 390 core-seconds for 3 M rows in earlier research, against
seconds to fetch the other donor's. The snapshot without its index is the fallback.

**Manifests are never overwritten by another snapshot.** If a save at the same index replaced the
file and the directory sync failed, either version could be on disk, and garbage collection could
not know which files to keep. A revision in the name avoids that.

**Mappings are populated before they are read.** `MADV_POPULATE_READ` returns an error where a read
would raise `SIGBUS`, which would otherwise repeat at every start. Scrubs and donors use ordinary
reads. This path was not tested on a failing device.

## Measurements

2 GiB in 192 files of 8 MiB and one of 512 MiB, release build, ext4 on a virtual disk, 16 cores of a
machine that was compiling at the same time (load average about 37). These show magnitude only.

| Seconds | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Plain sequential write, syncing every 8 MiB | 2.00 | 4.67 | 5.40 |
| Save from one thread, with hashing | 2.01 | 2.04 | 2.05 |
| Load after evicting the guest's page cache | 1.42 | 0.86 | 0.89 |
| Load from the page cache | 0.29 | 0.29 | 0.28 |
| Scrub from the page cache | 0.51 | 0.52 | 0.59 |
| Fetch from two donors with the same files, loopback gRPC without TLS, one process | 1.37 | 1.52 | 1.27 |

A cached load runs at 7.4 GB/s, below one core's XXH3 rate, so hashing is not its limit. It was not
profiled.

Bytes sent, relative to the snapshot's size, on the simulated disk and network:

| Scenario | Ratio |
|---|---|
| 26 MiB; receiver killed at 30%, a donor at 60% | 1.08 |
| The same with a power loss on the receiver | 1.58 |
| 80 MiB; power losses at 30%, 60% and 90% | 1.58 |

## Bugs found

- **A power loss discarded the whole download.** Partial files were synced, but their directory was
  not until publication. The test with one crash at 30% passed (1.38) and hid this, because starting
  again once stays under 2. A test with three power losses gave 2.88. The directory is now synced
  when a partial file of at least one block is opened.
- **A failed publication could return without its files.** When the last directory sync failed, the
  manifest was removed and its files were collected, all unsynced. A torn power loss kept the
  manifest and lost the files. The test that combines an fsync failure, garbage collection and a
  crash showed it; the tests of each fault alone passed. Garbage collection now syncs the directory
  before it removes a file.

## Open

- Damage that occurs after loading is visible through the mapping until the next scrub. Reading
  files into anonymous memory would prevent that, at the cost of a copy during recovery.
- Pacing belongs in `DonorPool::acquire_permit`. The request window there only prevents timeouts.
- The choice of offer ignores how much of each donor's index is linked.

## Revision: files are read, not mapped

The limit above contradicts the rule that a bad block is never served: the kernel may evict a
verified page and read it again from a damaged disk, and nothing verifies it the second time.
Loading now copies each file into anonymous memory and verifies the copy. The load timings above
are for mapping. What the copy costs in time to serve is a question for the recovery work.
