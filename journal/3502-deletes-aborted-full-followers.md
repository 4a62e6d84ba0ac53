# Deletes aborted the followers of a full cluster

## How it showed

An independent test at the limits of release 0.4.0 filled three nodes of 1,200 MiB with payloads, and deleted half of the items, as `MEMORY_FULL` advises. Followers
aborted if they answered slow counts meanwhile, or had been stopped for a second.

## Cause

Each delete compacted a segment into new memory. An earlier view kept the replaced one: that of a read, of a save, or the published one during a batch of 1,024 entries.

## Fix

Without free memory, the merged segment [refers to its sources](3500-compaction-refers-to-item-segments.md), which adds only its keys. It gets its own copy when no view has the sources
any more, so each copy frees at least its own size. The applying thread tries that [after each view](3501-memory-of-apply.md), and the eviction thread every 100 ms.

The copy first replaces the shared storage, which frees the sources for all views that have the merged segment. Replacing only the segment in the newest view, my first idea, would let
each running read keep the sources. A second step then gives the state a segment that borrows the same bytes, so that filters do not copy each payload.

Vector segments had the same mistake in their background merge and in the save, and now use the same condition.

## Cost

On a nearly full node, deletes free memory only after the reads and the save that began before them have ended. That was true before, but the copy came first.

## Test

`full_follower_applies_a_batch_of_deletes_within_its_limit` fails on 0.4.0, with a peak of 693 MiB at a limit of 600.
