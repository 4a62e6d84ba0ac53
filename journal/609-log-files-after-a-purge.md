# 609: Log files that outlived a purge

Found by the independent test of storage.

## Symptom

The status was `Purge: complete` while files before a missing file, or `log/damaged/`, held the deleted data.

## Cause

The erasure looked only at the engine's span of files. Its request was a key in the log, and was lost with it.

## Fix

An erasure ends by listing the directory and deleting the files below the span. A purge is pending for as long as `damaged/` exists.

## Tests

`files_before_a_missing_file_are_erased`, `damaged_logs_are_kept_through_further_damage_and_erasures`
