# 3107: A replica saved no snapshot after a download that preceded its load

## Problem

Found by the simulation's later incidents ([3109](3109-faults-after-an-incident.md)), seed 2000015. An override waited forever for the snapshot of a read
replica, which ignored the request. That replica had saved nothing by itself since its last start.

It takes no override. Any replica that restarted behind the leader's trimmed log stopped saving and trimming until its next restart or transfer.

## Cause

No snapshot is saved while a leader's offer is stored. `EndOffer` clears it, but an installation in place of the deferred load continues with `StartServing` and skips that step.

## Fix

`await_offer`, to which every path returns, discards an offer whose position has been reached. That also covers a replica that reaches it by its own replay. It costs nothing.

## Test

`replica_that_downloads_before_its_load_keeps_saving_snapshots`, which timed out before the fix.
