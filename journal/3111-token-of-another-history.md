# 3111: A replica that missed `force-rejoin` accepted a later token

## Problem

Found by an independent test of replication. A replica was cut off during an override. A session deleted an item, and then read through that replica with
its token and a long `max_staleness_ms`. It got the deleted item.

## Cause

A token had only a log index, which the replica had passed in the longer history that was given up.

## Fix

A token also has the override epoch of each shard that has had one. A replica whose shard has not applied that override reads linearizably, which it cannot do.
`ShardService` adds the epoch to every response and error, and routers merge and forward it.

## Options that lost

- **The epoch in the store's tokens.** They are part of the recorded results, so apply and the snapshot format would change.
- **The epoch of the replica's vote.** A replica adopts a term before a leader contradicts its log.
- **One epoch for the collection.** Shards are overridden at different times, by different clocks.

## Cost

About 11 bytes in a token for each overridden shard, and none for the others. A router of 0.4.0 drops the field, so the fix is complete at cluster version 5.
A position that a token gets only as a moved tenant's dependency had no epoch, which journal 3033 fixes.

## Test

`replica_that_missed_an_override_refuses_a_later_token`, which got the deleted item before the fix.
