# 844: The fault workload ignored failed rewrites after a disk fault

Found by the audit in journal 250.

## Symptom

After one full disk or corruption, any failed rewrite of that node's log passed `NoCrash`. Tenants were deleted during
those faults only by chance.

## Fix

`Step::DeleteTenant` deletes a tenant just before and during each of those faults. No node is exempt any more. A failed
rewrite passes only if its error is one that a fault of that node causes: `StorageFull` after a full disk, and a checksum
error or a short read after a corruption.

Refusing those too would fail correct runs. raft-engine's `must_` methods return each error by unwrapping it, and a disk
can fill or be damaged after any check. Journal 600 explains why the engine is usable afterwards.

## Tests

`tenant_deletions_with_a_full_or_damaged_disk_break_no_promise`, `fault_explains_only_the_error_that_it_injects`
