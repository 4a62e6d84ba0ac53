# 744: Removed nodes served a deleted collection

## Problem

Found by the independent test of the operator's tools. Two stopped nodes held a shard's majority. They were removed, as the
deletion's error advises, and the name was used again. After a restart of the site their machines started first. They returned
deleted items, and acknowledged writes that the new collection never had.

## Cause

The deletion counts a removed node as having deleted its replica. That node served from its stored copy of the catalog unless a
peer had a newer one, and no peer answered.

## Fix

A node that starts from a stored copy takes client requests only after the catalog leader, or half of the catalog's voters, have
answered. No removal commits without one of those voters. Raft runs meanwhile, so the node's replicas still count for the others.

| Rejected option | Reason |
|---|---|
| Require the catalog leader | Shards return after a power loss although the catalog does not. |
| Require any one peer | The peer may be removed too, as it was here. |
| Keep the tombstone until a removed node has answered | A lost machine would block the name forever. |

## Cost and limits

A node that starts while more than half of the catalog's voters are unreachable is not ready, and refuses requests, also for a
shard that it leads. So is the second of two nodes while the first is down. The status says so, and `cluster recover` ends the
wait. The check needs cluster version 2, as that command does.

A voter answers with its copy of the catalog, which follows its log. The check misses a removal if all voters that answer
crashed before they had saved it in their copies.

## Tests

`removed_nodes.rs` in the cluster tests.
