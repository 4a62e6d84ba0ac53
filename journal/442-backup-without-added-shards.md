# 442: A backup succeeded without the added shards

**Found by** the independent test of the operator's tools.

**Symptom.** While the catalog had no leader, a backup took its shard count from a node with an old topology and
succeeded. `--keep` deleted the complete backup, and the restore panicked.

**Cause.** The topology was used as proof of the shard count and of the cluster version.

**Fix.** The command loads the captured states before it writes the record. If a layout, a move or a dependency names
a shard that it lacks, it asks all nodes for a topology that has it, and captures again. It also captures again if it
assumed cluster version 1 and a shard has a later one. A restore refuses a backup that lacks a shard of a layout, and
names the tenants. Requiring the catalog's topology was rejected, because it would stop backups during an outage of
the catalog.

**Cost.** The state files are read once more. An empty shard that is added during the run is no longer captured. The
other tenants of an incomplete backup still cannot be restored.

**Test.** `backup_with_an_outdated_topology_has_the_added_shards`,
`restore_of_a_backup_without_an_added_shard_names_what_is_missing`.
