# 3406: `--keep` removed the backups of another cluster

**Found by** reading, in journal 2030.

**How it showed.** Two clusters back up a collection with the same name to one directory or prefix. `--keep 1` of the second removes the first's only backup, and
a restore of the newest backup returns the other cluster's data. An existing test did exactly this, as its way to get obsolete files.

**Cause.** Manual backups must continue after a restore or a recreation, so only the collection's name was compared, and a record did not name its cluster.

| Option | Verdict |
|---|---|
| Reserve the location for one cluster | After a disaster, the new cluster's scheduled backups would fail until someone notices. |
| Count only backups with the collection's UUID | `--keep` would never remove anything for a collection that is rebuilt every night. |
| Record the cluster, and let `--keep` count and remove only its own cluster's backups | Chosen |

The cluster's id follows the encoded specification as a field whose number is reserved there, so the record's format stays, and 0.4.0 reads it. A restore without
`--backup-id` is refused if the clusters' backups alternate, or if the target cluster has backups there and another's is newer.

**Cost.** After a move to a new cluster, the old one's backups stay until an operator removes their records; each `--keep` warns. So do backups of earlier releases with another UUID.

**What remains.** A third cluster cannot tell one cluster's first backups from those of a successor.

**Test.** `clusters_that_share_a_directory_neither_remove_nor_restore_each_others_backups`, which fails on the binary of 0.4.0. `keep_removes_only_unlisted_objects_and_damage_stops_a_restore` now
recreates the collection in its own cluster, and is otherwise unchanged.
