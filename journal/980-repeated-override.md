# 980: Repeated overrides prevented the election

## Problem

Found by a flaky test, which repeated `force-rejoin` until the status showed no outage. The test was then changed to wait 30 s
between attempts, which hid the bug.

## Cause

A replica that is catching up counts as waiting. Each command restarted it and raised its term to a new override epoch, which deposed the
leader that it was waiting for.

## Fix

A replica that is already overridden first polls every target. If the same replicas answer and none has lost data since, the command would
decide nothing new, and it is dropped. Otherwise the replica restarts as before, so a lost responder can still be given up.

The restart had a second fault. It closed the log for 200 ms, in which the replica answered no poll, so a peer under the same command
gave it up or found no quorum. The log now answers during that restart, and during the one of a read replica that is asked for its state.

## Cost

One more polling round before a repeated command takes effect.

## Tests

`repeated_override_neither_restarts_the_catch_up_nor_prevents_an_election`, `replica_answers_polls_while_the_override_restarts_it` and
`repeated_override_gives_up_a_replica_that_was_lost_during_the_catch_up`. The process tests in `overrides.rs` have their former timing,
and the simulation repeats the command as often as every 10 ms.
