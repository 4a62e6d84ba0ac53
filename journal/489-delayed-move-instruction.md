# 489: A delayed instruction stopped a shard with one replica

## Problem

Found by the independent test of durability. The instruction of a cancelled move arrived late, and made a node
outside the placement the leader. Writes failed, and that node deleted its replica at its next restart.

## Cause

Heartbeats and instructions covered only the replicas in the placement, so the planner could not correct the
group.

## Fix

That of entry 486: such a replica is kept, reported and instructed.

## Cost and limits

The late instruction is still executed, and writes fail until the planner has undone it.

## Tests

That of entry 486, which has a leader outside the placement.
