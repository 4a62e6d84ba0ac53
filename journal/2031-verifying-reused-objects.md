# 2031: Verifying the objects that a backup reuses

## Problem

A backup in a bucket checked only the length of a reused object. In a trial, after one bit changed, every later point and manual backup was reported
complete and failed to restore. Nothing repaired the object while its segment existed.

## Options

The figures are computed for 48 shards of 13.5 GB and a point every 20 s.

| Design | Verdict |
|---|---|
| Compare the store's ETag or checksum | Not built. It is recorded at the upload, so it does not show later damage. |
| Read every reused object in each backup | Chosen for `raftvec backup`, as in a directory. For points it would take 32 GB/s. |
| A background job that remembers when it verified each file | Not built. A new leader loses those times, or they must be stored. A point would not depend on the job's progress. |
| Each 8 MiB part is due at a phase that its hash determines, and a point verifies what became due since the previous one | Chosen for points: 1.6 MB/s for each shard, and a period of 2.3 hours |

The chosen schedule has no state but the previous record. Its invariant is that all files of a complete point were verified or uploaded within one period
before it. A file that the previous point lacks is verified whole, and a point after a gap catches up before it is complete. The period is the shard's size over
2 MiB/s, rounded up to a power of two, so that a growing or shrinking shard skips no part. The unit is a part, so that one large file does not delay a point.

The source node reads the object, on the threads and within the permits of its uploads. Any failed read counts as damage, since a store that detects
the damage itself answers with an error. The object's name is its content's hash, so the new upload repairs the earlier backups too.

## What stands in the way

- Damage within the last period is unknown. A shorter period costs proportionally more reads.
- Objects that only older points list are not verified, because the nodes no longer have them and could not replace them.
- The reads are not paced by the network's delay, and their effect on `peak` was not measured. They are about 1.6 times a shard's uploads in journal 2021.
- A gap longer than the period makes the next point read everything, so it is late by about the duration of a first upload.
