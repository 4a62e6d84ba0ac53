# 965: Restarts stopped shards while the catalog was down

## Problem

Found by the independent test of the clients; a regression from [744](744-removed-nodes-at-startup.md). With two of the
catalog's three voters down, a restarted node refused requests, also for a shard that it led. Release 0.2.0 served.

## Cause

Only half of the catalog's voters could confirm that a starting node had not been removed.

## Fix

Any node that has passed the check can confirm another, after they have compared their copies of the catalog. A probe's
response says so in a trailing field. Two more rules make that evidence sound. Each closes a gap that 744 had left.

- A deletion that relies on a removed node finishes only when every remaining node knows of it. Before, it ignored a
  partitioned voter, which could form a majority with a removed node that started again.
- A node with an empty disk has to pass the check too. Before, it served from a removed node's copy of the catalog.

| Rejected option | Reason |
|---|---|
| The shard's quorum or leader confirms the replica | In 744, the removed nodes were that quorum. A shard with one replica has no peer. |
| All voters of the shard confirm it | All of them may have been removed. |

## What cannot be decided

All running nodes restart at once, and have less than half of the catalog's voters. In a second history, the other nodes
removed them meanwhile, reused their collections' names, and are now unreachable. The restarted nodes have the same files and
get the same messages in both. They wait for `cluster recover`, as does the second of two nodes while the first is down.
`simultaneous_restart_stops_shard_without_catalog.py` shows it.

## Cost and limits

After the loss of a shard's majority, its collection's name stays blocked while any other node is unreachable and not removed.

From the code, not reproduced: a removed node that is started before the deletion finishes can be confirmed by a node that is
cut off from the catalog. It serves until it reaches a node that knows of the removal, so the operator must keep it stopped until
then. A node of an earlier release confirms any node, as it serves without the check itself.

## Tests

`removed_nodes.rs` in the cluster tests. It now also has the variants of the script that 744 deleted: one replica, a reboot, and
the reuse of the name. `session_continues_with_greater_item_versions_after_an_override` has its read after the override again.
