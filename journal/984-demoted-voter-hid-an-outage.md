# 984: A demoted voter served while its group could not commit

## Problem

Found by the simulation, once it lost a node during a demotion that nothing can revoke. The leader could not commit without the demoted
voter, but that voter served. `cluster status` lists only groups in which no voter serves, so it showed no outage and advised no command.

## Cause

A leader confirms a follower's read index without a heartbeat if the two are a majority. That shortcut ignored the demotion. The reads were
correct.

## Fix

The shortcut applies only to a follower that the leader counts.

## Cost

That voter refuses linearizable reads during the outage, as the leader does.

## Test

`demoted_voter_does_not_serve_while_the_leader_cannot_commit`.
