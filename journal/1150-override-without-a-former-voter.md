# 1150: An override ignored a running former voter while the catalog had no leader

## Problem

Found by the independent test of the overrides, also in 0.2.0. A voter was stopped and drained, the current voters
lost their disks, and the former voter started with an intact log. `force-rejoin --collection` before
`force-rejoin --catalog` created an empty shard, and the former voter then deleted its log.

## Cause

A replica that the catalog places elsewhere entered the node's view only after a catalog leader had confirmed the
copy, and the check for its deletion had failed. Until then it was in no status, so the override did not poll it.
After a second start it was not even open, because the stored copy of the catalog omitted it.

## Fix

The default is reversed: every stored replica of a shard that the catalog knows is open and in the view, until
its deletion is approved.

## Cost and limits

A node opens such replicas at its start, and a moved replica stays in the status for one more poll.

## Tests

`shard_override_keeps_the_log_of_a_former_voter_that_has_restarted` lost the write without the fix.
`shard_override_without_a_catalog_leader_keeps_the_log_of_a_former_voter` failed by a timeout instead: in the simulated
cluster the former voter won the elections, and the catalog had no leader ([1151](1151-unlisted-catalog-leader.md)).
