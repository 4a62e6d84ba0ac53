# 1031: The workload caught deliberate bugs by luck

**Found by** the review of CI's rare failures.

**Causes.**

- The tests ran the workload for 3 s. `KeepStaleVectors` shows only if a vector update falls within a migration, which a
  slow machine may not reach in that time. Two of 17 runs on a loaded machine needed a second period.
- `serving_before_catch_up_is_caught` isolated the restarted node. Since 830921d such a node refuses every read: it gave
  no violation in 110 s. The test could pass only through a race after the isolation had ended.

**Fix.** `Step::RepeatUntilViolation` checks the history so far, and repeats the preceding steps until it has the
violation, for at most five minutes. The complete history still decides the test. The restarted node now has only its
inbound calls blocked. The tests no longer bound the time until a bug is caught by 3 s.

**Moves.** `workload_catches_deliberate_bugs_in_moves` was ignored, and is now two tests. `skipped_final_copy_is_caught`
needs no fault, and runs in CI. The stale read of `OmitMoveDependencies` took 184 s, so its test stays ignored. CI has
`lagging_replica_of_an_earlier_shard_never_shows_a_deleted_item` for that bug.

**Failed attempt.** That bug also makes a generation change miss an added shard. A test of that passed 5 of 5 runs, but
one longer run showed it only four times in 194 s, so the test was removed.

**Runs.** With a load average of 130 to 200, all eight tests of `mutations.rs` passed 7 of 7 runs, the two above 17 of 17,
and the test of the final copy 19 of 19.
