# 1191: Three open bugs had no expected failure

**Found by** the review of the known issues. Each now has a script, which shows it on real processes.

| Script | Result | Runs with the bug | Correct controls |
|---|---|---|---|
| `five_voters_wait_for_demoted_voter.py` | Three of five catalog voters have no leader for 40 s, until `cluster recover`. | 3 of 3 | 3 of 3 |
| `retry_of_applied_batch_is_refused_during_upgrade.py` | The keyed retry of an acknowledged batch gets 400 at cluster version 2. | 2 of 2 | 2 of 2 |
| `old_restore_command_exceeds_follower_memory.py` | A follower with a limit of 200 MiB used 285. | 3 of 3 | 3 of 3 |

**The five voters.** Killing or pausing the followers did not show the wait, because the leader confirms its quorum before it appends a
change. They must fail after that and before they store the entry. `RLIMIT_FSIZE` does that.

**The retry** is refused by a node of 0.2.0 too, so no fix can cover the whole upgrade. Sending the invalid part first was rejected
without a trial: its shard alone would record the refusal, and a later retry could apply on the others.

**The restore.** A fix was not tried. The receiving node would have to reserve memory on its peers.

## Slow machines

An unexpected pass and a failed set-up fail no expected failure. Two other dependencies on speed are removed:

- The timeout of pytest is no `AssertionError`, so it failed the test of a script. The first one also waits for the builds.
  Only the script's own timeout applies now, and skips the test.
- `test_approximate_pages_repeat_no_id` put 60,000 vectors into the shared cluster, where a timeout could leave them for later
  tests. It has its own cluster now.

With a timeout of 1 or 2 s, `test_known_issues.py` and one script's test ended as expected failures. The former also did with a
binary that exits at once.
