# 1210: After a purge, one small batch aborted all nodes

**Found by** the independent test of the operator's tools. Release 0.2.0 has it too.

**Symptom.** Three nodes under `RLIMIT_DATA` of 800 MiB used about 60 MiB for 48 shards. After a purge, an upsert of 300 items aborted them, and
again at each start. With `--memory-limit-mib=600`, 28 single upserts took them to `MEMORY_FULL`.

**Cause.** A purge or a compaction seals the last segment, however small. The next row allocated a full successor of 16 MiB, in each shard. A write is
charged only for its own rows. Three siblings could also grow in all shards at once: the successor of a full segment, a column that doubles (which a
loaded one does at its first append), and the rounding of a mapping to 2 MiB, which `RLIMIT_DATA` counts.

**Fix.** A successor is preallocated only after a segment of at least half its size. That, and the doubling of a column, also require 128 times
the allocation to be available. Otherwise a column grows by an eighth, which is less than the budget's headroom. Mappings lose their rounding.
Capacities are in no file or digest, so replicas may differ in them.

**Rejected.** Charging the write: a node with little data would refuse small writes, and a replay is not charged.

**Cost.** More copying on a node with under 2 GiB available. Appending a row of 3 KiB to a table took 1.7 to 2.0 µs with ample memory, 2.6 to 6.8 µs
with a limit of 1 GiB, and 5.6 to 10.5 µs with 400 MiB (three runs of a test build on a loaded machine). As before, a column is in memory twice
while it is copied, and no write is charged for that.

**Tests.** `small_purged_segment_gets_no_full_successor`, `successor_is_preallocated_only_if_far_more_memory_is_available`,
`full_or_loaded_column_grows_by_an_eighth_if_memory_is_scarce`.
