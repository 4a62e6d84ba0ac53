# 760: State files that outlived a purge

Found by the independent test of storage.

## Symptom

The status was `Purge: complete` while a state file held a payload that an edit had given the deleted tenant.

## Cause

A bulk edit is part of the tenant's record between its steps. The purge's snapshot only added a delta to the chain that held that record.

## Fix

A save writes a new base until a snapshot is clean through the sweep. Doing so unconditionally would have enlarged the smallest snapshot, which a full disk needs in order to free space. That last attempt still writes a delta, and does not advance `purged_index`.

Cost: one base state file for each purge.

## Tests

`purge_replaces_the_state_files_that_hold_a_bulk_edit`
