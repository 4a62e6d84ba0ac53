# 764: The index of an emptied tenant

Found by the independent test of the operator's tools.

## Symptom

A tenant whose items had been deleted by id was deleted. Every later snapshot held the center of its index, which can equal one of its vectors.

## Cause

A deletion of no items kept the tenant's id, and therefore its index. A move or a deletion of a remainder did the same. By reading, a snapshot that was saved while a reader delayed the removal of an index also restored that index for good.

## Fix

From cluster version 3, each entry that requests a purge releases the ids of all tenants without items, and drops their indexes. A load drops every index without rows. Omitting empty indexes only from the save would not suffice: the center would return with the next upsert under that name.

A tenant that was emptied, deleted and written again below version 3 keeps its center until the index replaces it.

Cost: one pass over a shard's tenant records for each request.

## Tests

`purge_removes_the_index_of_a_tenant_that_was_empty_at_its_deletion`
