# 1190: Second review of the changed tests

A reviewer who wrote none of these changes compared each with the test before it.

| Change | Verdict | Now |
|---|---|---|
| The simulated planner corrects wrong voters ([987](987-operator-commands-in-the-checks.md)) | **Weaker.** The real planner does so too, but only an override may cause them. | Before any override, a current leader with other voters than the placement's is a `Membership` violation. |
| The simulated operator ([987](987-operator-commands-in-the-checks.md), [1132](1132-demoted-voter-with-the-longest-log.md)) | **Weaker** in three ways, listed below. | Restored. |
| Five minutes instead of 3 s to catch a deliberate bug ([1031](1031-deliberate-bugs-needed-luck.md)) | The assertions are the same. **Weaker** in that they no longer bound how soon the workload triggers the bug. | Unchanged, see below. |
| `test_rate_limit_counts_each_query` waits for every node to load the key | As strict. The limit and its assertion are the same, and the wait precedes the measurement. | Unchanged. |
| `aborted_creation_is_not_answered_with_another_requests_collection` accepts 504 | 504 is right ([1021](1021-aborted-creation-acknowledged.md)), but the test was **weaker**: a timeout passed too. | The error must contain the refusal that the retry gets. 20 of 20 runs passed. |
| The fault test waits only for voters while a node is lost (0c5d453) | **Weaker.** A read replica that never recovered passed. | It waits for each read replica that the placement lists. One that is being added or deleted is not listed. |

## The operator

1. After a node's loss, any message about a demotion made it issue `cluster recover`. That could hide a failure of the unaided
   recovery from a power loss, and a regression of [981](981-demoted-voter-of-the-catalog.md). The demoted voter must now be running,
   and be needed for the majority of three or have the longest log of five.
2. It ignored a voter whose replica was not open yet. Beside a corrupt disk, it could then issue an override that excused
   a loss. Every voter that is not lost must now be open and stalled.
3. It ended the wait of 1132 whether or not a status named the command. One must now name it.

**Wrong guess.** The first version looked for the message on the demoted voter, and 44 of 600 seeds failed. With three voters it
receives no entry, so it does not know of its demotion.

## The deliberate bugs

The bound was not restored. The 3 s measured the machine, and a bound on the number of requests would still depend on a race.
The tests in `raftvec-history` check without any timing that a single violation is rejected. Nothing detects a workload that
triggers a bug more rarely than before, unless it takes five minutes.

## Runs

- Simulation seeds 0 to 2,499 and 1,000,000 to 1,000,499 have no violation. Without the exemption for overrides, seeds 49 and 227
  of the first 300 have a `Membership` violation, so the check can fail.
- The fault test with a lost node passed 20 of 20 runs, at a load average of up to 350. Its workload has no read replicas, so only
  `raftvec-bench faults` uses the restored wait. With read replicas added it passed 12 of 12 runs on four to six nodes, and did wait for some.
