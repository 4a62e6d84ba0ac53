# 488: The override emptied a collection that was being restored

## Problem

Found by the independent test of durability. `force-rejoin` created empty groups for shards that waited for
their upload, and the restore then reported success.

## Cause

The command did not check the collection's state, and a restore takes any history for its own.

## Fix

The command is refused during a restore, which removes the only other source of a history.

## Cost and limits

A restore whose voters have lost their disks must be deleted and started again.

## Tests

`override_is_refused_during_a_restore`.
