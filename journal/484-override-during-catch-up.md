# 484: The override stayed in effect during the catch-up

## Problem

Found by the independent test of consensus. The only intact voter answered the command, and crashed while a
forced replica was catching up. That replica elected a leader with a lagging one, and the intact voter later
discarded its log.

## Cause

Later polls, which may lower the floor, needed no reply either.

## Fix

The override is consumed by one poll, which waits for every target. Later polls need each replica that
answered it. The ordinary rule is not enough for them: with an even number of voters it can skip the only
intact one. The flag is cleared at the same time, so it no longer discards a replica that finds a
contradiction later.

## Cost and limits

If a responder is then lost for good, the operator repeats the command.

## Tests

`override_does_not_skip_a_replica_that_fails_during_the_catch_up`, and the model check
`override_loses_no_entry_of_a_responder_unless_it_stays_in_effect`.
