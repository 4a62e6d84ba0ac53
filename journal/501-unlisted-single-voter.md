# 501: An old replica that the catalog no longer listed became the shard's history

## Problem

Found by the independent test of the rejoin fixes. A shard with one voter was moved. The source started from a
disk that preceded the move, and the target rebooted with an empty directory. Without any command, the shard
returned deleted items and acknowledged a write that was later lost.

## Cause

Since [486](486-replica-deletion-evidence.md), an unlisted replica stays open. The check of
[480](480-former-single-voter.md) applied only if the placement named this node as the only voter. Once the node had
the current placement, the target's empty reply was enough.

## Fix

The check also applies if the placement's voters omit the node. A rebooted replica whose poll finds no other
member then resumes only if a verified placement makes it the only voter by its pending move. Accepting any reply
with a log from a listed voter was rejected, because that disk can be old too.

## Cost

The target of a single voter's move waits for the catalog if it reboots before the catalog has recorded the end of
the move. A real single voter that the catalog has dropped needs `cluster recover` after a reboot.

## Test

`unlisted_old_replica_does_not_replace_a_voter_with_an_empty_disk`.
