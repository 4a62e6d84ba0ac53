# 740: An override gave a moved tenant two writable copies

## Problem

Found by the independent test of durability. `force-rejoin` rolled a tenant's home shard back to before a move. The home
shard served its old rows again, and the intact target was hidden. A repeated move then replaced the target's rows. If the
target was rolled back instead, the tenant took no write again.

## Cause

A move is a series of entries in several logs. The override shortens one log, and nothing compared it with the others.

## Fix

A shard whose term has a later override epoch than its state refuses requests. Its leader reads the placements of all shards.
A layout that any shard has is committed, so the newest applies. A new step, `recover`, gives it to every shard that the tenant
has used, ends later attempts, and replaces dependencies on lost positions. It goes to the home shard first, where it either
prevents the commit of a running attempt, or is refused because that has committed. A second pass releases the shards, as in
a move. The entry of [741](741-override-and-item-versions.md) ends the recovery.

| Rejected option | Reason |
|---|---|
| Repeat stage, freeze and switch on the overridden shard | A home shard that was rolled back to a pending move would copy its empty partition over the target. A split also needs the rows of other shards deleted. |
| Let the `force-rejoin` request reconcile | Its node can fail, and the shard would serve meanwhile. |
| Always adopt the newest layout | If source and target are both rolled back and only the home shard knows the move, the source would delete the only rows. The previous layout returns under a new version instead. |

## Cost and limits

- An overridden shard serves only once every shard of its collection has a leader. A running move that involves it fails.
- If the source and only some targets of a split are rolled back, the source's old rows for those targets are not copied again.
- A layout that no log has any longer stays in the routers' caches (`override_loses_tenant_layout.py`). Inferring a lost
  declaration from the rows' hashes was rejected: a shard without rows leaves no trace, and a wrong guess would delete the rows
  that such a router writes there meanwhile.
- It needs cluster version 3. An override during an upgrade is reconciled when the upgrade ends, which deletes what was written
  to the second copy meanwhile. Overrides by earlier releases are not reconciled, for that reason.

## Tests

`override_at_any_step_leaves_one_copy_and_keeps_the_intact_shards_rows` stops a split, a merge and a move at each entry, and
rolls each shard back to each earlier one. `override_of_source_and_target_keeps_the_rows_on_the_source` covers two rollbacks.
