# 490: A shrink removed a live voter and kept a dead one

## Problem

Found by the independent test of durability. The replication factor was lowered to 2 within 3 s of a crash.
Half of the shards stopped, and no command helped.

## Cause

The planner trusts heartbeats of up to 3 s ago, and the leader checked only new voters. The joint
configuration needed the dead node.

## Fix

The leader polls the new voter set right before the change, and refuses unless a majority of it serves.

## Cost and limits

One more round trip in each change. A node that dies between that poll and the commit still stops a group of
two, as it would a moment later.

## Tests

`change_to_voters_without_a_running_majority_is_refused`.
