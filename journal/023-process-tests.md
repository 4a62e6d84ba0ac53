# 023: Tests of the promises on real processes

## Problem

A test that races a replica passes whenever the replica is fast, even if the rule under test is
missing. The tests in `crates/raftvec/tests/promises` must also pass on a slow machine.

## Decisions

Each rule gets a setup in which only that rule prevents the wrong answer.

| Rule | Setup |
|---|---|
| No answer before catch-up | The replica restarts while both peers are paused. The reader's token is one that the old state satisfies, and its staleness bound is an hour. |
| A read waits for its token | The token names a position 20 entries past the end of the log. |
| Refusal without a majority | Writes may be unknown until the loss is detected, and none may be acknowledged. The first refused one must be absent from every replica afterwards. |
| Recovery uses the snapshot | Logs are trimmed past the writes first, and `transferred_bytes` shows the source. |
| The graph is loaded, not rebuilt | When the replica reports ready, only vectors written after the snapshot may be unlinked. |
| Nothing applies twice | Replicas are compared with the record including each item's version, which a second application changes. |

## Can they fail?

Each deliberate bug below was enabled once through `RAFTVEC_MUTATION`, with the related tests.

| Mutation | Failed tests |
|---|---|
| `IgnoreSessionToken` | 2 of 5 |
| `ServeBeforeCatchUp` | 2 of 2 |
| `SkipDeduplication` | 2 of 5 |
| `AcceptStaleBackfill` | 1 of 1 |
| `LoadOtherGenerationIndex` | 1 of 1 |
| `SnapshotPositionTooHigh` | No result: the run was stopped after 60 s, before the test's own timeout. |

The two tests that kill nodes under load did not catch `SkipDeduplication` in that run. They do so
only if a kill falls between a commit and its response, so the explicit retry tests are needed too.

## Results

The first 32 tests passed on their first run, in 34 s with six test threads. On two cores shared
with other builds they passed in 111 s, and the 15 HTTP tests in 25 s. The HTTP tests found two bugs
(022).

## A write acknowledged by "paused" nodes

At a load average above 100, `follower_refuses_writes_while_the_other_nodes_are_paused` once saw its
first write acknowledged. The nodes had not stopped yet: `kill` returns when SIGSTOP is queued, and
the other threads run until one has been scheduled to take it. A two-thread echo process answered
after `kill` in 27 of 300 trials on the same machine. The harness now waits for the stop. The test
is unchanged.
