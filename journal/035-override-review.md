# 035: Review of the override and of voter changes

Two safety commits, a57689e and 0ae1c47, were reviewed before the recovery code changed.

## Fixed

- **An override after a complete poll did not raise the term.** It only lowered the floor, because
  Raft was already running. The missing replica then saw a contradiction without an override epoch,
  and waited for a second override instead of rebuilding. The replica now restarts Raft and takes
  the override term. The test is `override_after_a_complete_poll_lets_the_missing_replica_rebuild`.
- **A voter change compared the membership before it confirmed its leadership.** A concurrent change
  could commit in between, and the call still reported success. It now confirms, applies the read
  index, and then compares. This was found by reading, and no test reproduces it.

## Limits that remain

These are from reading the code. Both require failures beyond the fault model.

- Two overrides on disjoint sets of replicas can choose the same epoch, and so the same log ids.
- A contradiction is detected only at or below the committed index. If a forked leader has trimmed
  its log past that index, the replica installs its snapshot instead of keeping the only copy.
