# 807: A grouped query read fields that it did not return

**Found by.** The independent test of the clients.

**Symptom.** With large `metadata.text`, `group_by=metadata.document` got 400 with every selector.

**Cause.** The query discarded exclusions, and included the whole top-level field of `group_by`.

**Fix.** It includes the full path, and removes only the exclusions that contain it.

**Cost and limits.** An exclusion of an object that contains the key, such as `metadata`, still reads that object: one
selection cannot both exclude and include.

**Tests.** `grouped_query_is_not_limited_by_the_size_of_unselected_fields`.
