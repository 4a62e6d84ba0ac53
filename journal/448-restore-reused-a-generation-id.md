# 448: A restore that added back a generation led to a reused id

**Found by** the independent test of routing.

**Symptom.** After a backup during a drop, one restored shard lacked the unnamed alias, and moves between the shards
failed. On a shard that was added later, two generations shared an id, and queries searched the other's graph.

**Cause.** The alias and the schema's `first_generation` depend on id 0, and the restore assigned a new id. The added
shard then removed its unnamed generation without counting it, and the next id is that count.

**Fix.** The restore gives the first generation its id and index back. From cluster version 3, a shard also raises its
next id above every live one before it adds or drops a generation, which protects collections that 0.2.0 has restored.

**Cost.** A shard that 0.2.0 has already restored stays without the alias, and two generations that already share an
id keep it until one is dropped.

**Test.** `renamed_generation_that_a_restore_adds_back_has_its_alias_and_the_same_schema`,
`shard_that_adopted_a_schema_without_its_first_generation_reuses_no_id`.
