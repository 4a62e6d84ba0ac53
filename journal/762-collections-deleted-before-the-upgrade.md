# 762: Collections that 0.1.0 left in the log files

Found by the independent test of the operator's tools.

## Symptom

A collection that was deleted under 0.1.0 stayed in the log files after the upgrade.

## Cause

Only the removal of a group requests an erasure, and 0.1.0 had removed the group without one.

## Fix

A node requests an erasure at each start at which its stored cluster version is below 3. The version cannot rise before every node has made such a start. A marker in the log was rejected: it would survive a return to 0.1.0 and the deletions there.

Cost: each such start copies the untrimmed entries once, in the background.

## Tests

`collection_that_release_0_1_deleted_leaves_the_log_files`
