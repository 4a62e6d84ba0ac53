# 502: Single voters wait after ordinary reboots

## Problem

Found by the independent test of the rejoin fixes. Since [480](480-former-single-voter.md), three reboots need an
operator, although the manual said that they recover unaided.

## Cause

In each case the running nodes see exactly what they would see with an old disk.

| Reboot | Indistinguishable from |
|---|---|
| The last node of a shrunk cluster, whose `--join` lists the removed nodes | Nodes were added again at those addresses after the disk was copied. |
| The catalog's only voter, while the second node is down | The catalog has moved to the second node. |
| A shard's only voter, while the catalog has no leader | The shard has moved, and the catalog has not yet established its newest entry. |

## Decision

The waits remain. Skipping the addresses of removed nodes was rejected: the record of the removal would come from the
suspect disk, and names and addresses can be used again. The manual now states the waits, and the procedure for
removing a node includes editing `--join`. `cluster recover` ends each wait.

## Tests

`single_voters.rs` in the cluster tests shows the waits of a shard and of the catalog, and the command for a shard.
