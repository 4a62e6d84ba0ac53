# 483: The override destroyed a read replica that had every write

## Problem

Found by the independent test of consensus, and again by that of durability. The voters lost their disks.
`force-rejoin` continued from an empty or old log, and the intact read replica discarded its copy.

## Cause

Polls never include read replicas, and the floor counts only replicas that can campaign.

## Fix

Under the override a voter polls every node that has a replica. If a non-voter has the greatest log id, the
voter has it save a snapshot at that entry, and copies the snapshot before Raft starts. The last entry is
used, not the commit position, because the read replica may not have learned of the last commits. Refusing the
command would have left no way to use the copy.

## Cost and limits

Each waiting voter downloads a snapshot first. A node opens its read replicas up to 2 minutes after its start,
and the command fails until then.

## Tests

`override_continues_from_a_read_replica_that_is_ahead_of_the_voters`. The model check does not cover the copy.
