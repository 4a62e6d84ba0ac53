# 603: A failed start that discarded the log

Found by the independent test of failure reports.

## Symptom

A thread limit or a stray file name made a node move its intact log aside. A second such start deleted it.

## Cause

Every panic and every unlisted error of raft-engine counted as damage, and `damaged/` held one log. Reading its recovery showed a worse sibling: it takes any failed read in the last file for a torn batch, and truncates the file there. One `EIO` did that in the new sweep.

## Fix

Only a checksum or parse error, or the panic about a hole in a group's entries, is damage. That panic occurs on an unnamed thread, where the node's hook would have aborted. A file on whose name raft-engine panics, or which it would take for a log file, stops the start with its path. No file is truncated after a failed read. A read is repeated three times after `EIO`, and `ENOMEM` no longer marks an entry as corrupt.

Each damaged log has its own directory. They are deleted when the catalog leader has confirmed the node's placement and all its replicas serve. The store cannot decide that alone, since an empty log does not list the groups. The existing erasure test now makes that call.

## Tests

`stray_file_never_discards_the_log`, `start_that_fails_at_any_file_operation_loses_no_entry`, `transient_read_error_is_not_corruption`, `damaged_logs_are_kept_through_further_damage_and_erasures`
