# 902: A reverted log was sent without the transfer limit

## Problem

Found by the independent test of consensus. A follower of an idle shard returned with an empty disk, and received the log at
74 to 112 Mbit/s under a limit of 8.

## Cause

Only a failed append marked a follower as catching up, and none had been sent while it was down.

## Fix

A request that starts before the follower's last acknowledgement marks it too, and so does a snapshot offer. The report proposed
marking it on a conflict. That misses a conflict that answers a heartbeat, because heartbeats have their own client.

## Cost

Such a recovery now takes as long as the limit and the pacing require.

## Test

`entries_for_an_empty_disk_are_paced_although_no_append_has_failed`, in simulated time.
