# 841: An unreadable sector hung the load of a snapshot

Found by the independent test of storage.

## Symptom

The replica stayed in "loading", its thread used a core in the kernel, and the process ignored SIGTERM.

## Cause

If pages were missing from the page cache, `mlock2` was left to read them or report the error. It retried forever instead.

## Fix

A file is mapped only if all of its pages are cached after one read. Any other file is copied with `read`, which
returns the `EIO`, so the file is quarantined and repaired. Checking the result of that first read would not
suffice, since `sendfile` reports an error in the middle of a file as a short count.

Cost: a file whose pages are evicted during that read is copied, which is slower.

## Tests

`file_with_a_page_that_cannot_be_cached_is_not_locked`, which failed without the fix. It uses a hole in tmpfs,
because a real unreadable sector needs root. The finder's script, which uses a loop device, passes.
