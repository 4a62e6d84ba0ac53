# 485: `cluster recover` counted a disk that was catching up

## Problem

Found by the independent test of consensus. A restored disk was catching up while its shard served. After a
power loss without the leader, the command continued from the partial log.

## Cause

The floor was kept only in memory, so after the reboot the disk looked intact.

## Fix

The floor is stored before Raft starts. The statement applies to a replica only if a voter that answers
reaches that floor. Requiring it of the replica's own log, as first proposed, would also refuse cases in which
a running peer has the entries.

The model check refuted the first version in 12 steps: a statement during the catch-up, without any reboot,
lowered the floor in memory. The same condition now covers that floor.

## Cost and limits

One fsync in a rejoin that has entries to fetch. An intact follower that loses power twice, the second time
during its catch-up and with a lost leader, needs the override. A restored disk that has not finished one poll
has no floor, so the statement is now worded for the node's own replicas.

## Tests

`operator_statement_does_not_cover_a_disk_that_was_catching_up`, and the model check
`true_statement_loses_no_entry_if_the_floor_is_stored`.
