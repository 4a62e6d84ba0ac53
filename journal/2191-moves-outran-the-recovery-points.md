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
