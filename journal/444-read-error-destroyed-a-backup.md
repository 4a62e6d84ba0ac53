# 444: One read error destroyed a backup

**Found by** the independent test of the operator's tools. The same mistake for manifests was found by reading the
code.

**Symptom.** After one `EIO` during a restore, the intact file was renamed to `.partial`. Later restores failed, and
the next backup run deleted it.

**Cause.** One `EIO` counted as damage, a backup directory was treated like a replica that has peers, and garbage
collection protected only the complete files that a record lists.

**Fix.** A backup's repository quarantines nothing, and a new copy replaces a damaged one atomically. Every listed
file is protected, and a `.partial` file that verifies gets its name back. On a replica, a failed verification or an
`EIO` counts only if it repeats: three reads of a data file, and four of a manifest or another record. Other errors
are never damage.

**Cost.** A persistent `EIO` is reported 10 ms later for a data file, and 1.1 s later for a record. An `EIO` that
lasts longer still counts as damage on a replica.

**Test.** `transient_eio_discards_neither_a_file_nor_a_manifest`, `failed_reads_change_nothing_in_a_backup`,
`file_that_an_earlier_release_quarantined_is_kept_and_restored`.
