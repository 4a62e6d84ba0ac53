# 820: A majority of empty disks resumed without the override

## Problem

Found by the independent test of the operator's tools. One voter was down, and the other two returned as new
machines. The group resumed from the stale voter with no command. It therefore skipped everything that the
override does: it ignored a read replica that held the writes, repeated item versions, and forked the catalog,
which later deleted a collection and served its items under another name.

## Cause

The check for a damaged majority counted only disks that contradict a marker. A new machine has no marker.

## Fix

A voter with an empty, unconfirmed log counts as damaged. Every voter has had a log: a collection is activated
only when all voters serve, and a new voter is promoted only once it serves. The exception is a creation or a restore
that the catalog leader confirms to be unfinished.

Three siblings had the same gap.

| Case | Change |
|---|---|
| An empty voter had received part of the log when the next disk was lost, and looked intact. | It stores a flag until it is confirmed, and replies "data lost". It still votes at its floor: marking its disk as lost would make it abstain, and delay elections after each disk replacement. |
| Four of six voters ended a poll, although the damaged and the silent ones could have committed together. | The poll continues until they form no majority. With one damaged disk, nothing changes. |
| A replica that had answered an override returned empty, and the floor fell. | It counts as a new loss. |

## Wrong guess

I first ended the exception at the group's first commit. The simulation then stalled in 4 of 2,000 seeds: one voter had never
received an entry, and another lost its disk. Those replies equal those of two lost disks, so no rule can tell them apart. The
exception now lasts until the activation. The simulated catalog had no such moment, and now tells the replicas whether a first voter
has yet to serve. Its faults, workload and seeds are unchanged.

## Cost and limits

- A group that lost a majority of its disks needs `force-rejoin` even if its last voter is current. With markers it always did.
- The same holds if a catalog voter never received an entry after `cluster init` and a second one loses its disk. The replies are identical.
- An *old* disk without a marker beside an empty one stays undetectable. That exceeds the fault model.

## Tests

`majority_of_empty_disks_without_markers_waits_for_the_override`, four tests in `decisions.rs`, and the model check
`majority_of_empty_disks_loses_no_entry_without_the_override`, in which two disks are emptied at any two moments. It finds a
lost entry without the new rule, and also without the stored flag. `two_empty_disks_of_six_voters_lose_no_entry` checks an even set.

The same tester's four checks of an override after a move pass since entry 740, also with all three disks lost.
