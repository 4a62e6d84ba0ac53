# 642: Other tests that depend on timing

**Found by** the review of the journal.

- `docs/guarantees.md` cited two ignored tests. `hot_tenant_spreads_over_six_nodes_without_a_failed_request` needs idle
  cores and `workload_catches_deliberate_bugs_in_moves` needs races, so neither may decide CI. Both stay ignored, and
  their rows now cite only tests that CI runs. In CI, only the model catches `SkipFinalCopy`.
- `silence_timeout_grows_after_repeated_failovers_and_then_resets` and
  `follower_learns_of_a_commit_during_its_own_fsync` use a paused clock and seeded timeouts. Both passed 100 of 100 runs
  on a loaded machine, and are unchanged. Their sensitivity to changed timers (journal 142) remains.
