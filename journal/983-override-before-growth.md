# 983: The override of a log from before a growth allowed two leaders

## Problem

Found while designing the simulation's incidents. A shard grew from one voter to three. A returned with a disk from before that, B was
empty, and C was down. After `force-rejoin`, A led alone and acknowledged writes. C returned before A had added the others, and was
elected with B's vote. One of the two histories was then lost.

## Cause

The override needed a quorum of the greatest log's voters. That need not overlap with a majority of the current ones.

## Fix

If the two can be disjoint, the override needs a reply from every voter of the placement. No newer log can then return.

Appending a joint configuration, as in [982](982-override-of-obsolete-voters.md), was rejected: the old voters can still have a leader, whose
later commits the entry would outrank.

## Cost

In that case the operator must start the missing voters, with empty disks if need be.

## Tests

`override_of_a_log_from_before_growth_waits_for_every_voter`, and the model check
`override_of_a_former_single_voter_starts_no_second_history`.
