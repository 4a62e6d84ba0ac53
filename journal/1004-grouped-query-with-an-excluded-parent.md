# 1004: A grouped query read the excluded parent of its key

**Found by** the review of [807](807-grouped-projection.md).

**Symptom.** With large `metadata.text`, `group_by=metadata.document` and `exclude: ["metadata"]` got 400 for the response's size.

**Cause.** A selection could not exclude an object and keep a value inside it, so the query dropped the exclusion.

**Fix.** `KeySelection.parent_keys` are excluded except for `retained_key`. An older node ignores both and returns the whole
object as before, so no cluster version is needed. Leaving the parents in `keys` would have made it return no group.

**Tests.** `grouped_query_is_not_limited_by_the_size_of_unselected_fields`, `included_path_is_all_that_remains_of_its_excluded_parent`.
