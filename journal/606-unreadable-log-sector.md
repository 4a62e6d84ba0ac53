# 606: An unreadable sector that stops every start (open)

Found by the independent test of storage.

## Symptom

The node exited at each start with "pread: pread".

## Cause

Every I/O error counts as an inaccessible directory.

## Fix

The message now names the file, and the node still does not start.

The failed attempt moved the log aside if two starts, 3 s apart, could not read it. The independent test of that fix then failed all reads for 6 s, as an outage of network storage does, and the node gave up an intact log. No delay separates the two cases. A safe repair needs the peers' evidence that they hold every group.

## Tests

`unreadable_log_stops_the_start_with_its_file_name_and_stays_intact`
