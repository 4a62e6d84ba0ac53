# 3402: The expiry removed the point that a restore was reading

**Found by** two independent tests, of backups and of reported problems, and by a code review.

**How it showed.** A restore of a deleted collection began within the retention and lasted beyond it. It failed with "the backup is damaged", and neither the
cluster nor the bucket had the data any more.

**Cause.** A restore announced itself nowhere, and the expiry looked only at ages.

**Fix.** Every removal of records, also that of `--keep`, spares the backups that either of two sources names.

| Source | Covers | Misses |
|---|---|---|
| A claim in the bucket, stored before the first data file is read, and valid for 24 hours after its last renewal | Any cluster, and the time before the collection exists | Credentials that cannot write; the command then warns |
| The catalog's unfinished restores, which the [confirmation](3401-former-leader-removed-points.md) returns | An interruption of any length, with any credentials | Other clusters, and `--keep` |

The catalog alone was the proposed fix. It is not enough: a restore reads all state files, and the newest backup's, before it creates its collection. A claim's
name depends only on the backup, the cluster and the collection's name, so the run that resumes a restore removes the claim of the interrupted one.

The index of files assumed that the remaining records are the newest ones. One spared record would have kept the files of all removed records after it, so spared
records are read as renamed ones are.

A related loss was found by reading. A restore under the original name needs the deletion of that collection, which removed its last point at once after an
outage longer than the retention. That point now stays for an hour after a leader learns of the deletion, or for the retention if that is shorter.

**Cost.** An abandoned restore keeps its point for up to a day, and `backups_purged_before_time_s` does not pass it.

**What remains.** A restore of a point that has already expired can lose the race with a removal request that is in progress.

**Tests.** `point_stays_while_a_restore_reads_its_state_files`, `last_point_stays_while_another_cluster_restores_it_or_waits_to_resume` and
`catalog_keeps_the_point_of_a_restore_that_cannot_write_to_the_bucket`. All fail on the binary of 0.4.0, the last already at the missing warning.
