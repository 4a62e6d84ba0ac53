# 766: Edits by filter that stopped all saves

Found by the independent test of storage.

## Symptom

After 50 s of payload edits by filter on a shard of 40 MB, a restart took 12 s.

## Cause

Saves could write 8 bytes for each byte of the log. An edit rewrites many rows with a few kB of log, so the budget never recovered.

## Fix

The budget counts the bytes of the appended rows if they exceed those of the log. Crediting the duration of apply was rejected, since a slow machine would then write more for the same upserts.

Cost: edits now cause as many snapshot writes as the same changes by upserts.

## Tests

`small_entries_that_append_many_rows_stay_within_the_write_budget`, `edit_counts_its_copied_rows_as_appended`
