# 482: A failed override of the catalog deleted collections

## Problem

Found by the independent test of durability. `force-rejoin --catalog` ran on an isolated voter with an old
copy. When that node returned, the intact majority adopted its copy and deleted every newer collection.

## Cause

The command raised the copy's version by a million and installed it at once. Copies are ordered by version
alone.

## Fix

The command only distributes the newest existing copy. The leader commits the raise, before any other command,
when the override epoch of its term is ahead of the version. Sending the raise from the command after the
election was rejected: it would undo concurrent changes, and be skipped if the command's node failed.

In every group, an override whose poll finds no quorum now expires, and neither raises the term nor confirms
the disk.

## Cost and limits

The topology's version is about 1.8e15 after an override, below 2^53. A leader of an older release does not
commit the raise. An override that does form a quorum still deletes collections that only unreachable nodes
knew of.

## Tests

`catalog_override_without_a_quorum_deletes_no_collection`, `override_without_a_quorum_has_no_later_effect`.
