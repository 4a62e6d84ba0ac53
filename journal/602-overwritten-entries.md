# 602: Overwritten entries that passed as committed

Found by the independent test of durability.

## Symptom

After one lost file or flipped bit, a replica served entries that had never committed, passed them on, and the digest check rebuilt the correct replica.

## Cause

Overwritten entries stay in older files. If the batch that replaced them is lost, they fill the gap, and the start compared only the first and last index.

## Fix

Each replacement draws a random epoch. It is stored in the following entries and in every later record, and each read compares the two. A mismatch is an ordinary corrupt entry.

Three cheaper designs fail. A hash of the first replaced entry misses old entries in the middle. The batch counter as the epoch repeats when a group is removed and created again. A value inside the record would survive a run of the previous release and be outdated afterwards. Bytes after the record are dropped by that release, so no cluster version is needed.

Entries that an earlier release overwrote have no epoch, and stay exposed until they are trimmed. Cost: 5 bytes for each entry, and one decoded record for each write and read.

## Tests

`overwritten_entries_do_not_replace_those_of_a_lost_file`
