# 604: A flipped bit that hung every start

Found by the independent test of storage.

## Symptom

One flipped bit in a file header made a start take gigabytes, or abort. This matches the hang of 92 s in journal 167, whose files are gone.

## Cause

The header has an 8-byte alignment without a checksum. At the preallocated end of a file, recovery fills a buffer up to the next multiple of it.

## Fix

The field is always written as 0, so the reader clears it. Treating it as damage would discard the whole log. A first attempt cleared those offsets in every file, and failed two tests: a header of version 1 has no such field.

## Tests

`log_of_a_killed_process_opens_with_any_header_bit_flipped`
