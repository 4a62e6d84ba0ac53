# 3403: A delayed record completed a backup whose files were gone

**Found by** an independent test of backups.

**How it showed.** The PUT of a record timed out, the repeated backup removed the first run's files, and the PUT then arrived. That backup was listed, could
not be restored, and made `--keep` remove an intact one.

**Cause.** `commit_record` released its claim after any failure, although the bucket could still execute the request. Both it and the removal of files also released
their claims after a *retry* had succeeded, which says nothing about the first attempt.

**Fix.** `object_store` hides its attempts, so a small HTTP layer below it counts those that may change the bucket and have no definite outcome: a timeout, a
broken connection, a cancellation, or a 5xx other than 501 and 503. `release_claim` leaves the claim to expire if that count has changed since the claim was
stored. No caller decides this.

Keeping the claim only when the call returns an error misses the retries. A second client without retries would cover two calls, and leave the rule to each caller.

**Cost.** After such an attempt, the claim's files stay for 15 minutes. If it was a removal's, a backup that needs one of those files again fails until then.

**What remains.** A request that the bucket executes over 10 minutes late can outlive its claim.

**Tests.** `record_that_arrives_after_its_command_has_failed_has_its_files` and `timeout_grows_with_the_body_and_leaves_the_change_unresolved`. The tests with real nodes fail on the binary of 0.4.0.
