# 3206: A keyed retry after an alias's switch revived a deleted item

**Found by** an independent test of the clients. The manual listed it as an exception.

**Symptom.** A keyed upsert, a copy to the new collection, a switch, a delete, and the upsert's retry: 200, and the item was back.

**Cause.** Only the former collection's shards have the result.

**Fix.** While the catalog remembers the former collection ([3205](3205-shards-refuse-an-outdated-alias.md)), a keyed write through the alias first sends it `FetchResult`. A complete result is
returned, and a partial one gives 504. If that collection has been deleted, the new one's leaders refuse its ids with 409, as they do a namesake's.

A second independent test found the same revival after a deleted collection's own name had become an alias. The catalog records that collection as a former one too.

**Rejected.** `RecordRefusal` as the lookup needs no new operation, but leaves the id of every new write in the former collection. Deleting that, the usual next step, would then refuse writes in flight.

**Cost.** For 16 to 32 minutes after a switch, a keyed write takes one more commit, and needs the former collection's shards.

**Tests.** `keyed_retry_after_a_switch_does_not_apply_to_the_new_collection`, `keyed_retry_is_refused_after_the_name_of_its_deleted_collection_has_become_an_alias`. They were not
run without the fix. The finders' scripts fail on 0.4.0, and pass now.
