# 741: Item versions repeated after an override

## Problem

Found by the independent test of durability. After `force-rejoin`, a running backfill attached the vector of a lost text to a
new text with the same version.

## Cause

A version is a log index plus an offset, and the override uses the lost indexes again.

## Fix

Before the shard takes a request, its leader commits `finish_override_epoch`. That raises the offset to 2^32 above the
shard's versions, and above the override's Unix time in microseconds. The time covers a second override that loses this
entry. Snapshots store the offset in state format 5, which only an overridden shard writes, and a restore counts it.

Skipping log indexes would also have fixed [742](742-override-and-write-ids.md) and [743](743-override-and-session-tokens.md).
It needs a snapshot at an invented position, which two replicas with equal logs must choose alike without a leader, and it
would declare an uncommitted tail committed. It was not built.

## Cost

It needs cluster version 3. After an override, versions no longer equal the token's position, as after a move.

## Test

`session_continues_with_greater_item_versions_after_an_override`.
