# 1140: The recovery after an override revived a deleted tenant's items

**Found by** the independent test of the recovery after `force-rejoin`.

**Symptom.** A tenant left a shard and was deleted on an intact one. The override of its earlier shard and of one current shard
brought 105 of its 200 items back.

**Cause.** Rows were superseded slice by slice. A deletion covers all slices, and left no trace once the tenant was created again.

**Fix.** From cluster version 3, a shard's placement records the layout version under which it has deleted the tenant. The
preparation deletes all rows of earlier layouts, and the hidden partitions through that version. The mark of a deleted tenant
counts too, which covers a deletion at version 2 until the next creation.

**Rejected.** The mark alone: a creation clears it, and a collection without explicit tenants has none.

**Cost and limits.** A shard with such a record writes state format 6. A deletion that had applied on only some shards counts as
complete for the earlier layouts. A shard that loses a deletion under its own layout keeps its rows, as with any lost write.

**Tests.** `recovery_revives_no_item_of_a_deleted_tenant`, `recovery_keeps_the_items_that_follow_a_deletion_of_the_tenant`,
`encoded_state_keeps_the_deletion_layout_versions`.
