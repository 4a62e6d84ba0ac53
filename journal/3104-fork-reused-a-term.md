# 3104: The fork after a false `cluster recover` reused a term

## Problem

Found by a rerun of the scripts of earlier bugs. After a false statement, the replica with the only copy of acknowledged writes installed the forked
leader's snapshot instead of stopping, in 10 of 12 runs.

## Cause

The lost writes followed an election, which the restored disk had forgotten. The fork's first election took the same term, at the same index.
The two logs then had equal log ids for different entries, and no comparison could find that.

`contradicted_replica_keeps_the_only_copy_until_the_override` kept passing because its lost writes follow no election, so its fork always has a later term. It also
forks by restoring markers, and never runs the command.

## Fix

- A replica that resumes by the statement skips between 65,536 and 131,071 terms, within its override epoch. The clock chooses the number, so two
  statements about the same old disks differ too.
- The eight term starts that an offer carries keep those after a skip, which eight later elections used to evict. A replica that installs a snapshot adopts the
  leader's, since it would otherwise show none as a leader.
- `check_history` also refuses a later index with an earlier term, and an offer's own position is checked before the download.

## Options that lost

- **A new override epoch.** A contradicted replica would rebuild unattended, and every shard would run the recovery that follows a loss.
- **A term from the clock alone.** Half a term has 31 bits, so it could advance only about once a second, and elections can be faster.

## Cost

Terms in the status jump after the command. An epoch has room for at least 8,000 skips, after which they stop.

## Test

`only_copy_survives_a_trimmed_fork_after_a_false_statement`, with 0 and 12 later elections, which also checks that it fails with the mutation `ReuseTermAfterRecover`.

The original script then passed 20 of 20 runs, twice.
