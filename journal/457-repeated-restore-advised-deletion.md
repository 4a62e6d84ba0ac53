# 457: A repeated restore advised deleting a collection in use

**Found by** the independent test of durability.

**Symptom.** An interrupted restore finished by itself and took writes. Its repetition said "already exists; delete
it".

**Cause.** The catalog forgets the backup id at the activation, and the error assumed an unrelated collection.

**Fix.** The error explains that an interrupted restore has finished, and no longer advises a deletion. Reporting
success was rejected: an operator who restores again to undo later writes would believe that they are undone. A first
attempt kept the backup id in the specification, but `backups_of_released_versions_restore_whole` requires a restored
specification to equal the original.

**Cost.** The error cannot tell the two cases apart.

**Test.** `new_cluster_gets_items_layouts_generations_and_indexes`.
