# 743: An old session token failed every read after an override

## Problem

Found by the independent test of durability. A session had a position in the entries that `force-rejoin` lost. Its
writes succeeded, but its reads failed until the log had grown to that position again.

## Cause

Tokens merge by maximum, and a replica waits for the token's position.

## Fix

In a group that has had an override, a session read whose position is ahead of the replica is linearizable instead. A read
index covers every position that still exists. An epoch in the token would have needed new clients.

## Cost

In such a group, a session read on a lagging replica takes a ReadIndex round instead of only waiting for the entry.

## Test

`session_read_at_a_lost_index_sees_the_writes_after_the_override`.
