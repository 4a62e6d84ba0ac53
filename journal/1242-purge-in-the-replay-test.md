# 1242: A purge raced with the replay test's set-up

**Found by** repeated runs on a loaded machine: `entries_of_release_0_2_replay_with_equal_digests` failed in 2 of 35 runs.

**Cause.** The test was wrong. Node 0 must keep its whole log, so the test removes its snapshot directories after each start. Since the test
also deletes a tenant, the restarted node purges it within a second, which saves a snapshot and trims the log. The removal sometimes came later.

**Fix.** The other nodes are paused while node 0 restarts, so it cannot serve or purge. If it has saved a snapshot for another reason, the test
starts it again. The writes and the assertions are unchanged.

**Rejected.** Deleting the tenant after node 0's upgrade. The current release could then propose those entries.
