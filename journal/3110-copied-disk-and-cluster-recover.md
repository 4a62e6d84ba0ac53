# 3110: A replaced machine lost writes after a truthful `cluster recover`

## Problem

The manual listed it as a limit, and an independent test of the core showed it. n2 was down, a copy of n1's disk started on another machine, and
`cluster recover` resumed it with n0. Later n2 and the old n1 started without n0. They elected a leader, lost an acknowledged write and revived a deleted item.

## Cause

The poll skips n2, so nothing tells it the new incarnation. n2 and the old n1 then hold exactly what they would if all three nodes had only been killed.
No message between them can tell the two cases apart, so either they wait in both, or the command must not resume the copy.

## Fix

Each replica stores the machine on which its disk was last confirmed: a hash of `/etc/machine-id`, the host name and the runtime directory's path. A replica
on another machine ignores the statement, and the status says why. `--no-former-machine-returns` is a second statement, that the former machine's marker is gone. A complete poll needs neither.

The value is a new key in the group's record, which 0.4.0 keeps and ignores. No replica reads another's.

## Options that lost

- **A restarted replica counts only after it has asked a majority of the other voters.** With three voters that is both, so no restart beside a dead node would recover.
- **Markers that expire.** The command would wait for that time, and any longer outage would count as a reboot. It also makes safety depend on a clock.
- **The boot id.** It changes in the power loss that the command is for.
- **The inode of the data directory.** A block-level copy keeps it.

## Cost

After a disk has moved, or its host name or runtime directory has changed, the command needs the second option. Each log batch has about 20 more bytes for each group.

Two machines that agree in all three values are not told apart, nor is a disk that last served under 0.4.0. `force-rejoin` still skips voters, and the manual keeps that limit.

## Test

`former_machine_loses_no_write_after_a_true_statement`, which also checks that it fails with the mutation `IgnoreFormerMachine`.
`copied_disk_resumes_once_its_former_machine_is_ruled_out` and `moved_disk_needs_a_statement_about_its_former_machine` cover the second option.
