# 3352: Long batches failed while single nodes paused

## Problem

Found by an independent test of the pinned views. With one node at a time paused for 0.1 to 1.5 s, 8 of 60 batches of 1,000 searches failed. On 0.4.0, none did.

## Cause

After 250 ms of silence, a read went to another replica, which lacked the view. The whole batch then started again, however much of it was done.

## Fix

The read then waits for the replica with the view, for as long as the attempt has taken, which is what a restart would lose. The wait is at most 2 s, and at
most half of the remaining timeout. A short request still starts again at once.

| Two runs of 25 s, the three clusters together on two cores | Failed batches | Answers that mix revisions |
|---|---|---|
| Before | 10 of 27, 12 of 32 | 0 |
| After | 0 of 55, 1 of 66 | 0 |
| 0.4.0 | 0 of 97, 0 of 130 | 93, 128 |

## What remains

If the replica does not return, the batch starts again, up to 2 s later than before. One that needs over half of its timeout can then fail. Only a view at the
same position on a second replica would prevent that, and replicas publish views at different positions.
`tests/known_issues/long_batch_fails_with_its_replica.py` showed it in both runs, and passed on 0.4.0.

## Test

`long_request_waits_for_a_paused_replica_with_the_view`, in virtual time. It fails with the wait disabled. The mock now answers as a replica without the view does.
