# 3350: The views of finished batches made a node refuse writes

## Problem

Found by an independent test of the pinned views ([3300](3300-one-view-for-each-request.md)). On a node with 44 MB of items and an `RLIMIT_DATA` of 512 MiB,
one client's 1.7 s batches made 255 of 600 overwrites fail with `MEMORY_FULL`. Release 0.4.0 refused none.

## Cause

A view stayed for four times its request's duration, so one client held about five, each with the items that had been replaced since. Their lifetime
was shortened only halfway between the growth limit and the limit, when writes had long been refused.

## Fix

- A router asks for at most 2 s, which suffices now that it renews its views ([3351](3351-batch-ran-twice.md)).
- From 80% of the growth limit, a replica releases each view that no read has used for 500 ms, whatever its retention.

A release message at the end of each request was rejected without a trial. It would add a call for each shard to every grouped query, and a replica
would have to count the requests that share a view.

A running batch still keeps the items that are replaced during it.

## Test

The tester's script now has no refusal in three runs with 1,680 writes, and peaks of 187 to 206 MiB (before: 263 MiB, and 133 MiB on 0.4.0).
CI has `views_without_reads_are_released_before_writes_are_refused`, and the bound of 2 s in `view_is_renewed_until_the_request_ends`. The first fails without the rule for low memory.
