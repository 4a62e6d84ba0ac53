# 822: The cluster version rose while a node was stopped

Found by the independent test of the operator's tools. An upgraded node was stopped for its rollback, and the last old
node was upgraded a second later. The version rose, and the stopped node could not go back.

The planner uses heartbeats that are up to 3 s old. The leader now asks every node for its status just before it commits
the rise. That needs no state, unlike waiting for a further heartbeat. A node that stops between its answer and the commit
still cannot go back; at its answer, every node was running the new release.

Test: `version_stays_while_an_upgraded_node_is_stopped`.
