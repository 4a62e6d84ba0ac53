# 446: `restore-items` discarded the vectors from before a rename

**Found by** the independent test of the operator's tools.

**Symptom.** An item with a wrong vector counted as unchanged, and restored items had no vector.

**Cause.** The command kept only the vectors whose exact name the live collection has. `import` ignored the alias too.

**Fix.** Both resolve names with `GenerationStatus::has_name`. `restore-items` prints each generation that it omits.
Refusing an item of which no vector remains was rejected: after a finished migration, restoring payloads and
backfilling them is the documented procedure.

**Cost.** One more read. Cluster version 1 has no alias, so there the restored collection must be renamed too.

**Test.** `items_from_before_a_rename_are_compared_and_restored_with_their_vectors`.
