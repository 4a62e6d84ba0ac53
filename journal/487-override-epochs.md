# 487: Two overrides chose the same term

## Problem

Found by the independent test of consensus. Two overrides had no replica in common. A replica of the first
history returned, and answered linearizable reads without the later writes.

## Cause

Both took the epoch after the greatest that they saw.

## Fix

The epoch is at least the Unix time in seconds. A counter in the catalog would need a running catalog, which
the override cannot assume.

## Cost and limits

Their order depends on the clocks if no replica links them.

## Tests

`later_override_supersedes_one_that_it_does_not_know`.
