# 486: A restart or a pause deleted a voter's replica

## Problem

Found by the independent test of durability. An override of the catalog lost a move. The shard's real voters
kept their replicas until a restart or a pause of 4 s, and then deleted every copy.

## Cause

The guard asked the local replica whether it was a voter, and took a closed replica or a timeout for "no".

## Fix

A replica of an existing group is deleted only when a listed voter serves without this node's vote and is not
behind it. Otherwise it is opened, reported to the planner and instructed like any other. That alone corrected
nothing, because the listed voters were empty and polled only each other. They now also poll a leader that
contacts them.

## Cost and limits

A former replica stays in memory and on disk, and delays a purge, for as long as its group does not serve.

## Tests

`voters_that_the_catalog_has_forgotten_keep_their_replicas_across_a_restart`.
