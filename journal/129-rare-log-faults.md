# 129: Two rare faults of the log

## A marker survived a failed fsync

`failed_fsync_is_neither_retried_nor_acknowledged` failed once in CI, after many passing runs: a disk
marker was left although the process had exited for a failed fsync. With that marker, a group would
trust its log after the restart instead of rejoining (journal 008).

The removal of all markers listed the directory and then deleted each file, outside the lock. If another
thread removed a group in between, one deletion returned `NotFound`, and the loop ended before the other
files. The test's workload removes groups while the purge thread syncs, so it could reach this. I found
it by reading; the CI output does not show the error itself.

| Option | Outcome |
|---|---|
| Ignore `NotFound` | Enough for this race, but leaves two rules for who may change the directory |
| Hold the lock during every creation and removal | Chosen. Both removals are rare. |

A new unit test races the two removals. It failed with `NotFound` in its first run without the change,
and passes with it. The original test is unchanged.

## A truncated file stopped the node

One `faults` run with a new seed (1007, with `--edits`) truncated a log file under a running node, which
then read an entry from it. raft-engine shortens its buffer after a short read, and later slices it by the
expected length, so the reader thread panicked. No data was lost, but the whole node stopped.

Our file system layer now returns an error at the end of a file, once the engine has recovered. Recovery
itself reads to the end on purpose. The read then takes the existing path for a corrupt entry. Catching
the panic would have been shorter, but it could hide other defects of the engine.
