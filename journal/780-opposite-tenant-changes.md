# 780: A concurrent creation and deletion both succeeded, and the tenant's shards differed

**Found by.** The independent test of clients.

**Symptom.** Both requests got 200. Some upserts of the explicit tenant then got 200, while its queries got 404.

**Cause.** Each shard applied the two in its own order. Entry 411 compares the shards only after a change for all
tenants. An activation and a deactivation for one split tenant had the same gap.

**Fix.** After any of these four changes, the router describes the tenant on each of its shards. It waits up to 1 s
for them to agree, and otherwise returns `OUTCOME_UNKNOWN`. The later of two changes sees the final state.

That alone would turn the usual race into a 504. So an unkeyed creation or deletion also waits for agreement before
it writes, and writes nothing if every shard already has its state. Of two opposite requests, only one then writes
at a time.

**Rejected designs.**

- Repeating the request until the shards agree: a repeated deletion can remove an upsert that followed an
  acknowledged creation, and a repeated creation can undo a later deletion.
- A sequence number from the first shard, which each shard stores: this orders the requests fully, but needs a new
  snapshot format, and rules for restores and `force-rejoin`, after which an old number would silently discard new
  changes. It was not built.

**Cost.** Up to two more rounds of reads for these changes of a split tenant, and up to 1 s for the repetition of a
partly applied one. Keyed requests, or three at once, can still leave the shards different, with a 504, until the
intended change is repeated. That includes the retry of a partly applied deletion after a creation.

**Tests.** `change_that_leaves_a_tenants_shards_different_is_not_acknowledged`,
`creation_or_deletion_that_changes_nothing_is_not_sent`, `creation_waits_for_a_deletion_in_progress`.
