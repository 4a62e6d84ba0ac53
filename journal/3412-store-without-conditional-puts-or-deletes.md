# 3412: A store without conditional puts or deletes failed without advice

**Found by** an independent test of problems that users of similar systems report, and by a code review.

**How it showed.** A store that answers `If-None-Match` with 501 failed every backup with only that status, and the manual did not require the feature. Without
the permission to delete, backups succeeded for 15 minutes, and then all failed.

**Cause.** Claims whose release had failed piled up, and reading the claims failed if it could not remove an expired one.

**Fix.** An expired claim that cannot be removed is ignored. The errors name the conditional put, or `DeleteObjects` and its permission, and the manual requires both.
An unconditional put would let two owners reserve one prefix, so there is no fallback.

**Test.** `store_without_a_feature_is_reported_with_its_name`, which fails on the binary of 0.4.0. It does not reach an expired claim, which needs a store whose clock can be set.
