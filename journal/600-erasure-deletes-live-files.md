# 600: An erasure that deleted live log files

Found by the independent tests of storage and durability.

## Symptom

After a full disk or one flipped bit interrupted an erasure, its retry deleted files with live entries. The next start reported "log entries are missing" on every node.

## Cause

Each attempt began with raft-engine's `must_purge_all_stale`. It judges a group by its first entry only, which a partial copy had already moved to the new file.

## Fix

The erasure rotates with the first step of `must_rewrite_append_queue`, which deletes nothing. All calls that copy or delete are in `engine/rewriter.rs`.

That alone, the proposed fix, would have caused a new fault: nothing frees a partial copy, so a retry every 10 s would fill the disk. An attempt therefore first reads all live entries, which gives their exact size and finds corrupt ones.

Reopening the engine after each failure was rejected: recovery may truncate or refuse files that the running engine still reads. The engine is used again only if the panic is the `unwrap` of a returned I/O or checksum error. Any other panic exits with status 74.

raft-engine forgets its pending removals of groups if it cannot write them. By reading, a removed group can then return after a restart before the erasure ends, without a marker, and is removed again.

Cost: each erasure reads the untrimmed entries once more.

## Tests

`erasure_that_fails_at_any_file_operation_loses_no_entry`, `corrupt_entry_delays_an_erasure_until_it_is_trimmed_and_costs_no_other_entry`
