# Compaction kept the ids of its sources

## How it showed

An independent test of the bounds on apply found it. Three nodes with `--payloads-on-disk` and 800 MiB held 374,000 items with ids of 1,000 bytes. A follower that was down during a purge
aborted within a second of each start.

## Cause

A merged item segment copies its rows' ids, and reads the rest through its sources ([3500](3500-compaction-refers-to-item-segments.md)). A source in a file stays until the next save, and it kept
its own ids. A purge rewrites every segment and a catch-up does not save, so all ids were in memory twice.

## Fix

`resolve_sources` keeps a source that reads a file as a clone without `key_data`. Reads through a source need only its row numbers, records, ends and checksums. The ids are freed with the last
view that has the original.

Spilling the merged segments ([3551](3551-missed-edits-aborted-followers.md)) would also release the sources, but deletes would then write to a disk that may be full.

## Cost and remainder

One shallow clone for each source. Those other columns, about 40 bytes a row, are still in memory twice until the next save.

## Tests

`full_memory::compaction_frees_the_ids_of_segments_on_disk_without_a_save` deletes half of 100,000 saved items with such ids, and expects the usage to fall. With the fix disabled, it rose from
382 to 433 MiB and the test failed. In the tester's script, the follower now survives six starts, with a peak of 540 MiB.
