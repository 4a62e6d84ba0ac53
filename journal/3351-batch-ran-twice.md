# 3351: A batch that returned to a written shard ran twice

## Problem

Found by an independent test of the pinned views. A batch that read shard 0, then shard 1 for over 500 ms, and then shard 0 again took twice the CPU time while
shard 0 was written, and could miss a timeout that 0.4.0 met.

## Cause

The first read asked for 500 ms, and only a later read of the same shard renewed its view.

## Fix

A task for each view sends its replica a count without a filter every 200 ms. It ends with the request, or at its deadline. A request of under 200 ms
only spawns and aborts the task, whose cost was not measured.

Asking for the remaining timeout instead would keep the views of all finished requests for seconds, and so worsen [3350](3350-views-of-finished-batches.md).

## Test

In three trials of the tester's script, the batch took 3.7 to 4.1 CPU s with writes, and 3.8 to 4.2 without. CI has `view_is_renewed_until_the_request_ends`,
which fails with the fix disabled.
