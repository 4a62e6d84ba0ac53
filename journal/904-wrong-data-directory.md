# 904: One start with a wrong data directory revoked the intact disk

## Problem

Found by the independent test of consensus. Two of three nodes started without their mounts. After the mounts were corrected, as
the status advised, the intact disks counted as "data lost" and needed `force-rejoin`.

## Cause

Opening the empty log overwrote the marker, although that replica had neither voted nor acknowledged anything.

## Fix

Until the replica stores a term, which precedes the start of Raft, the marker keeps its token and counter and is only *suspended*.
A disk that matches a suspended marker is unconfirmed. Any older disk is still "data lost". The rule itself is unchanged: the
replica polls as after a reboot.

| Rejected option | Reason |
|---|---|
| Leave the marker until Raft starts, as the report proposed | The empty replica's poll has given the peers a greater incarnation, so they would revoke the confirmed disk. |
| Delete the marker | Two old copies would pass as a reboot, and their loss would not be reported. |

## Cost

One byte of the marker's padding. Earlier releases ignore it, and confirm that disk, which lacks nothing.

## Test

`only_current_disks_recover_after_a_majority_has_polled_with_empty_ones`.
