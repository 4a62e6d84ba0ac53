# 1361: A replaced machine voted with a voter that was never polled

## Problem

[481](481-replica-incarnations.md) left a limit that nobody had run: only the peers that a replacement A' polls can recognize the first machine A.
Three kinds of voters are not polled, and each lost committed entries.

| Voter | History | Shown by |
|---|---|---|
| Demoted | C is down. A' polls B, and both commit. B and A' stop, A and C start, and the catalog revokes the demotion. | Replicas on simulated disks; the model |
| Added later | D replaces C, and hears only from the leader B. A' and B commit. A and D elect a leader. | The same |
| The leader of four voters | A' polls the other two. The group shrinks to three, and the leader restarts without an entry that it had not synced. A votes for it. | The model |

My first two tests passed without a fix. A request of A' was still in transit when C started, and revealed it. They now wait 1 s.

## Fix

Each voter that can form a quorum with A gets the incarnation by the path that lets it do so.

- An acknowledgement carries the follower's incarnation. A leader syncs a new one before it counts the acknowledgement.
- Entries and snapshot offers carry the incarnations of the other voters and learners. A later voter has such an entry.
- A poll that may skip a demoted voter first records its incarnation in the catalog, in the request that reads the epoch. A copy of the catalog
  that has the revocation therefore has the record, and a replica merges the records before it relies on a revocation.

| Rejected | Reason |
|---|---|
| Never skip the demoted voter | A reboot would again wait for a dead node. |
| Skip it only on the same machine | Machine ids are cloned with images, and absent from containers. |
| Skip it only with a disk that is not empty | A replacement may start from a copy. |
| Seal the demotion by a jump of its epoch, without a new field | It needs a new command anyway, and a second demotion entry before the next revocation. |
| Let the catalog's record of the address decide | A replacement often has the same address. |

## Cost and limits

From the encoding, not measured: about 10 bytes for each third voter in an append, and 19 in its response. A replica that reboots while another voter
is demoted commits one catalog entry. The demoted voter itself, which is the common case, now neither records nor reads.

| Event | The catalog's records |
|---|---|
| A shard is deleted, or a node removed | The next record, of any shard or of that shard, drops theirs. |
| A replica moves away | Kept, since the first machine still has the old membership. |
| Tenants, generations, retries, purges, backups, keys, the proxy | Not involved. A restored collection has new groups. |
| The catalog cannot commit | The poll waits, as it did for the read. |
| Before cluster version 4 | None is written, so the first history stays possible for a replacement of that time. |

`cluster recover` and `force-rejoin` skip voters on the operator's word, and record nothing.

## Tests

`replacement_checks.rs` checks each history with the fix (391,096, 400,654 and 2,846 states), and finds the loss without its part of the fix. A wider
scenario of the third did not finish in 200 s. The two tests of `replaced_machines.rs` failed before the fix.
`replaced_machine_does_not_serve_with_a_voter_that_was_down_during_its_replacement` has the real catalog. The simulation now repeats its replaced machine
beside a demoted voter. Without the catalog's records, 8 of its first 150 seeds diverge.

The change shifted the simulation's timing, so seed 14029 no longer reached the known wait of four voters. A directed test with the same name now expects that failure.
