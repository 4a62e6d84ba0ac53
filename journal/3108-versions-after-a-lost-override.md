# 3108: Item versions repeated after an override that lost an earlier one

## Problem

Found by an independent test of replication. Of three overrides within 71 minutes, the third continued from a disk that predated the second. An item had the
versions that it had after the second, with other payloads.

## Cause

The new offset was the greater of the old one and the clock, plus 2^32. The first override had put the old one ahead of the clock, so the second and the third computed the same.

## Fix

From cluster version 5, the old offset first advances by the microseconds between the two epochs, so a later override of the same state has greater versions. A shard's
first override does not know when its offset was set, and adds its epoch modulo 2^20 seconds.

A gap from a hash of the epoch, as restores use, lost: the later override's versions would be lower half of the time.

## Cost

None. Versions stay near the time in microseconds.

## Test

`overrides_of_the_same_state_assign_different_versions_from_version_5`, which also shows the equal versions at cluster version 4.
