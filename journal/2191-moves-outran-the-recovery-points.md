# 2191: A test's moves outran its recovery points

**Problem.** `every_point_during_moves_to_added_shards_has_each_item_once` failed in one full test run, and then in six of nine runs by itself. It moves a tenant until four recovery points
have been added, and the seventeenth move was refused, as the manual says.

**I first suspected that the moves starve the backup.** The node's log refutes that: points came a second apart, as configured, and a move took 0.15 to 0.3 s. Sixteen moves thus end before the fourth point
on an idle machine. Busy machines had hidden it.

| Option | Assessment |
|---|---|
| Pause between the moves | Weaker: fewer points would fall inside a move. |
| Require fewer points | Weaker |
| **Continue with another tenant after 16 moves** | The first 16 moves, the number of points and the assertion are unchanged. Each restore also has to keep three more tenants. |

## A bug that the repetitions exposed

An independent tester confirmed that the new form is as strict, and one of eight runs then failed otherwise: `restore` said that the tenant had been emptied. It asks the newest point which tenants still exist, and that
point had been captured after the source dropped its rows and before the target promoted its hidden partition. So until the next point, every earlier one needed `--revive-tenant`, and `--omit-deleted-tenants` would have left the tenant out.

A hidden partition now counts as the tenant's items once one shard has switched. Before that it may still hold deleted items. `tenant_has_items_in_a_backup_at_every_step_of_its_move` fails without this.
