# 480: An old disk of a single voter served alone

## Problem

Found by the independent test of consensus, and again by that of durability. A disk was copied while a shard
or the catalog had one voter. After the group had grown or moved, that disk started before its peers. It
answered reads with deleted items and acknowledged writes that were later lost.

## Cause

The poll's targets came from the old log and the old copy of the catalog, so there were none. The node did
probe its peers first, but continued if nobody answered.

## Fix

An unconfirmed replica that would need no reply now needs a verified placement. For a shard that is a copy
confirmed by the catalog leader. For the catalog it is an answer from every join address and every known node.
Delaying the opening of the replica, as first proposed, would also have stopped a plain restart, and left
`cluster recover` no replica to act on.

## Cost and limits

After a reboot, a shard with one voter waits for the catalog, and a catalog with one voter waits for its
peers. `cluster recover` ends both waits. A first node that joins only itself has nobody to ask.

## Tests

`single_voters.rs` in the cluster tests, and the model check
`former_single_voter_loses_no_entry_if_it_verifies_its_placement`.
