# 804: A collection reappeared during its deletion

**Found by.** The independent test of the core.

**Symptom.** On five nodes without a fault, reads and writes succeeded that began after a 404.

**Cause.** The topology omitted the collection as soon as its tombstone existed, while its shards could still have a
majority.

**Fix.** The deletion takes effect for readers of the catalog when the tombstone is removed. The topology has the
tombstones' names. A lookup of such a name waits for up to 3 s and then gets 503, and `GET /collections` still lists it.
Delaying every topology read instead would let one stuck deletion fail the lookups of all collections.

**Cost and limits.** While a deletion waits for lost nodes, its name gets 503 instead of 404. A node of 0.2.0 does not
send the names. A collection that is deleted during its creation is listed while it has a tombstone.

**Tests.** `collection_is_absent_only_after_its_deletion_has_finished`.
