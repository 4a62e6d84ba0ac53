# 1024: An import stored part of a file with a deactivated alias

**Found by** the independent test of the operator's tools; a regression from [922](922-unnamed-backfill.md).

**Symptom.** `import --backfill` with unnamed vectors replaced one tenant's vectors, and then failed for a tenant that had
deactivated the generation.

**Cause.** The shards gained a check that the import's first pass lacked.

**Fix.** That pass calls the shards' check, for upserts too.

**Test.** `test_backfill_of_a_deactivated_alias_is_refused_before_any_row_is_stored`.
