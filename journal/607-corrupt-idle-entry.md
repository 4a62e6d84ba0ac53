# 607: A corrupt entry that kept all log files

Found by the independent test of storage.

## Symptom

One corrupt entry of an idle group made a node's log grow without bound, and no purge completed.

## Cause

Each copy failed at that entry, and nothing told the group.

## Fix

After a failed copy the store finds the unreadable entries, and their replicas save a snapshot and trim them.

## Tests

`corrupt_entry_delays_an_erasure_until_it_is_trimmed_and_costs_no_other_entry`. The replica's part was checked only with the finder's script.
