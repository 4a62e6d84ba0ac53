# 1130: A commit position survived the override that gave up its entry

## Problem

Found by the simulation, in seeds 5870, 15378 and 16639. After `force-rejoin`, a follower reported that the leader contradicted its committed
log id, which was beyond both logs. It stopped for a rebuild. The third voter was lost, so the group stayed down.

## Cause

A lagging follower learns the leader's commit position from heartbeats, without the entries. The override gave those entries up, and that
follower was elected. Until its first sync, openraft sends the old position in its heartbeats. A receiver commits the lesser of that and its
last log id. Log ids compare by term first, so the old position won, and the receiver applied entries that no quorum had confirmed.

openraft also evaluates the commit position after an append that it refuses. A delayed heartbeat of the former leader therefore had the
same effect on the new leader itself.

## Fix

A replica ignores a commit position from an earlier override epoch than its leader's. It refuses an append from an earlier epoch than its own
without passing it to openraft.

| Rejected option | Reason |
|---|---|
| Letting the simulated operator repeat the override | The wait looks like a documented one, but the replica had no damage. |
| Limiting the position to the last index of the request | That would commit the new leader's entries too. |

## Cost

After an override, followers learn a commit position only once the new leader has committed an entry. Their reads wait for that anyway.

## Tests

`follower_ignores_a_commit_position_from_before_the_override`, `delayed_heartbeat_from_before_the_override_commits_nothing_on_the_new_leader`,
and the three seeds in `seeds_that_have_found_bugs_keep_every_promise`.
