# 1052: The end of an upgrade deleted the writes since an override

**Found by** the independent test of the operator's tools. Journal 740 had it as a limit.

**Symptom.** At cluster version 2, `force-rejoin` lost a move on a tenant's home shard, which then served its old rows. When the
version rose, 100 acknowledged upserts were gone and 10 deleted items were back.

**Cause.** The recovery needs version 3, and until then the shard served as if it needed none.

**Fix.** At version 2, each replica of an overridden shard reads the placements, which changes no log. It refuses the tenants
whose layouts or declarations it has lost, and requests for all tenants if there is one. Release 0.2.0 would serve them, so the
command is refused while such a node runs, and an upgraded node ignores it from one. Drains and removals need no request to the
shard, so the upgrade can end.

| Rejected option | Reason |
|---|---|
| Refuse the command until version 3 | The lost node keeps the version down, and cannot be drained before the override. |
| Refuse all tenants of the shard | Most collections have lost no move, and would be down until the lost node is replaced. |
| Never recover such an override | The acknowledged writes on the intact target would stay hidden. |

**Cost and limits.** Those tenants are unavailable until the version rises. A node of 0.2.0 that starts after the override and
leads the shard still serves the old rows (`old_release_serves_tenant_after_override.py`).

**Tests.** `tenant_whose_move_is_lost_takes_no_write_until_cluster_version_3`, `recovery_keeps_the_rows_of_a_shard_that_served_before_it`.
