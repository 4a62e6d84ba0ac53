# 722: The backup command of 0.1.0 dropped `datatype` and `on_disk`

**Found by** the independent test of the operator's tools.

**Symptom.** A restored float16 collection had a float32 specification, so no tenant could move to an added shard.

**Cause.** The command encodes the specification again, without the fields that it does not know.

**Fix.** From cluster version 2, `PinSnapshot`, which only that command then calls, refuses a collection with a storage
option or a `target_shard_item_count`. For the backups that exist already, the restore takes the storage options from
the shards' states. Their `target_shard_item_count` is stored nowhere else, so they are resharded only on request.

**Cost.** The host that takes backups must be upgraded with the cluster.

**Test.** `backup_command_that_would_drop_fields_of_the_specification_is_refused`,
`restore_recovers_the_storage_options_that_a_record_lacks`.
