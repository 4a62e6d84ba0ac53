# 3309: A filtered read omitted items during a large replacement

## Problem

Found by an independent test of the core. A count was 68,000, where only 70,000 and 2,000 were right.

## Cause

The view from before a bulk write had the log index of the write's first entry. It therefore accepted a payload index that was built after that entry, and
lacked the overwritten rows.

## Fix

That view has the preceding index. It is in no snapshot or digest, so apply is unchanged.

## Test

`payload_index_from_after_the_first_entry_of_a_replacement_hides_no_item`. With the fix reverted, it fails.
