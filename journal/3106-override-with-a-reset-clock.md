# 3106: An override at a reset clock skipped the shard's recovery

## Problem

Found by an independent test of replication. With clocks in the first 18 hours of 1970, item versions repeated after `force-rejoin`.

## Cause

The epoch is the Unix time, and a shard takes one below 65,536 for that of a release before 0.3.0, from which it needs no recovery.

## Fix

`get_override_term` starts at `MIN_CLOCK_EPOCH`, which the shard's test now shares. It costs nothing.

## Test

`override_with_a_reset_clock_has_an_epoch_of_this_release`. It was not run without the fix.
