# 781: A move revived a partly deleted tenant

**Found by.** The independent test of clients.

**Symptom.** After a deletion had applied on one of two shards, a count got 404 and the list omitted the tenant.
After a move, the other shard's items were readable again.

**Cause.** A read reports the tenant as deleted if any shard has the mark, but the cutover set the mark only if all
sources had it.

**Fix.** The coordinator aborts an attempt whose frozen sources differ in the mark, as it does for different schemas.
Setting the mark if any source has it would be wrong: the remaining items would be hidden, the repeated deletion
would get 404 and remove nothing, and a later creation would show them.

**Cost.** Such a tenant moves only after its deletion or creation has been repeated. One that overlaps the freeze
costs an attempt.

**Tests.** `partly_deleted_tenant_moves_only_after_its_deletion_is_repeated`.
