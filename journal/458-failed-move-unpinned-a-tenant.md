# 458: A failed move removed the operator's earlier placement

**Found by** the independent test of resharding.

**Symptom.** Five minutes after an operator's second move had failed, the planner merged the tenant.

**Cause.** Only the latest move is recorded, and a failed one freed the tenant whoever had asked for it.

**Fix.** An operator's failed move pins the tenant too. Recording who chose each layout would change the snapshot
format.

**Cost.** A tenant that an operator never placed is pinned by a failed move as well. A pinned tenant whose automatic
split fails becomes free, as it does if the split succeeds.

**Test.** `failed_move_of_an_operator_leaves_the_tenant_pinned`.
