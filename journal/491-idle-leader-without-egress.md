# 491: An idle group kept a leader that could not connect

## Problem

Found by the independent test of consensus. The outgoing connections of a quiescent group's leader were
dropped. Every write failed, and no election took place.

## Cause

A quiescent follower checks only that the leader's node answers, and the leader could resume it only through
its own connections.

## Fix

A leader that resumes and reaches no majority advances its node's generation, which the followers' polls
return.

## Cost and limits

One ReadIndex round when a leader resumes. A failed one also resumes the node's other idle groups.

## Tests

`idle_group_replaces_a_leader_whose_outgoing_connections_fail`.
