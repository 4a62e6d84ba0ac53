# 742: Recent write ids expired after an override

## Problem

Found by the independent test of durability. 16 minutes after `force-rejoin`, the retry of a keyed upsert that was a second
old applied again.

## Cause

Each node samples its applied index once a minute, and a leader expires the clients below a sample that is 15 minutes old.
A node that had been paused during the override kept a sample of the lost, longer log.

## Fix

A sample counts only in the override epoch in which it was taken. The epoch of the term is not enough, because a returning
replica learns the term before it replaces its state. The sample therefore also has the state's epoch, of
[741](741-override-and-item-versions.md).

## Cost

No write id of the shard expires for 16 minutes after an override.

## Test

`sample_of_a_lost_history_expires_no_client` checks the comparison. The finder's script took 17 minutes, and was not kept.
