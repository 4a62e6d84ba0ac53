# 1680: Idle groups while a node is down, and when it returns

## Problem

With 1,000 idle shards on three nodes of one core, killing one node left the catalog without a leader for good, also after the node's
return (journal 1343). An active group cost about 2 ms of CPU a second on each replica here, so 500 saturate a core. Four things kept them active:

1. A group with a demoted or silent member could not quiesce.
2. All groups resumed together, and their demotions need the catalog, whose messages wait in the same queues.
3. A follower's periodic ReadIndex request resumed a leader that was asking for consent. With a round trip of 200 ms one is always in
   flight, so **a slow node could not quiesce, which kept it slow**.
4. A returning node started all its replicas together.

## Steps

Release builds on a 32-core virtual machine with a load of 20 to 55, one run for each row. The nodes were pinned to one core each. The catalog was read
every 2 s with a timeout of 2 s, for 24 s or more after the kill, and again after the restart.

| Change, in addition to those above it | After the kill | After the restart |
|---|---|---|
| None (aec0abb3) | 15 of 15 reads fail. No voter is demoted. | 15 of 15 fail |
| Quiescence without a demoted voter. A leader that loses a follower stays quiescent until it has one of its node's 64 permits. | Reads succeed for 12 s and then all fail. 438 demotions. | 11 of 12 fail |
| A replica finishes its read round before it consents, and that round does not resume the leader. A leader without a permit quiesces without a silent member. With 64 active replicas, attempts are 0.5 s apart. | **None fails.** 1,000 demotions; the cores are idle after 12 s. | 9 of 12 fail, and the cores stay saturated |
| A new leader's demotion needs a permit too. A node starts 64 replicas a second. | 1 fails; idle after 16 s | Reads succeed for 10 s and then all fail |
| Instead, 128 replicas at a time, each until 1 s after it serves | 1 fails; idle after 20 s | **None fails**; idle after 18 s |

Both failed attempts admitted work at a fixed rate: the first because its permits expired, although its groups could not quiesce. Only a
limit that waits for the work to finish holds on a machine of unknown speed. The three changes of the third row were not measured separately.

The known issue's script then passed in its one run, and `failure_of_a_node_with_many_shards_keeps_few_groups_active` replaces it. The last two runs
logged only 948 and 960 demotions. A timeout can end the attempt between its commit and that message, but we did not check those groups.

## What it costs

- Elections are not limited, so failover is as fast as before. The 333 of them still saturate the cores for about 5 s, which is when one read failed.
- On a node that leads over 64 idle groups with the failed node, some demotions are later: up to 20 s here. A reboot of another voter in that time waits as it
  does in any group before its demotion.
- A node with over 128 replicas for each core takes at least 1 s longer to serve for each further 128.
  A replica that waits for missing peers returns its permit at once. It first kept it for 10 s, and a tester found that `cluster recover` then
  left 323 of 400 shards down: the command ends only the waits of replicas that have started.
- A quiescent group polls its demoted voter every 0.5 to 4.8 s. The voter's first request resumes it.

A tester found that a voter which died while it was full then refused an idle shard's writes for good: each write resumed the group, which gave every
stored report a new time. Reports now keep their age, and do not age during quiescence.

No message changed. A follower of 0.3.0 refuses to quiesce during a demotion, and its group stays active as before.

## Not built

| Option | Why |
|---|---|
| One heartbeat message for a pair of nodes | Each group would still run openraft's tasks, which are most of the cost (journal 142). |
| Permits for elections | An idle shard would have no leader for seconds, and every kind of request would have to end that wait. |
