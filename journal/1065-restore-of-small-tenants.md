# 1065: A restore of small tenants aborted a node

**Found by** the independent test of the operator's tools. A backup of 34 MiB with 9,000 tenants of one 768-d item was
admitted with 60 MiB available. A node under `RLIMIT_DATA` aborted.

**Cause.** The estimate was the size of the files. But each tenant's index allocates 16 records and 256 sketches
at its first vector: 45 kB at 768 dimensions.

**Fix.** `estimate_table_bytes` follows the chunks of the index's columns. A restore applies it to the vector counts in
the backup's tenant records, in place of the size of the index files. Adding the two would count the codes of a
large tenant twice, and refuse restores that fit.

**Siblings.** A tenant's first write was not charged for its index, and now is. The size that a replica reports to the
planner counted only the used slots, and is now at least the estimate. `IndexStatistics::memory_bytes` still counts
used slots.

**Cost.** One lookup of the tenant for each write. The planner places fewer replicas with small tenants on a node.

**Tests.** `restore_is_refused_if_its_files_fit_and_its_indexes_do_not`,
`first_write_of_a_tenant_is_charged_for_its_index`, `resident_bytes_include_the_first_chunks_of_an_index`.
