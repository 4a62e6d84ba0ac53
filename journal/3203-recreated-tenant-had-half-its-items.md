# 3203: A tenant that was reported as deleted had half its items when it was created again

**Found by** an independent test of writes.

**Symptom.** `shards/delete` got 504 while one of two shards lacked a majority. Every later read got 404. After `PUT shards`, the tenant had 53 of its 100 items.

**Cause.** One shard's mark hides the whole tenant, nothing finished the deletion, and a creation only cleared the marks.

**The first idea was wrong.** "If any shard has the mark, delete on all" destroys data: a creation that reached only some shards leaves the same marks, and those shards
acknowledge upserts meanwhile.

| Option | Verdict |
|---|---|
| Refuse the creation with 409 | It tells the user to delete, which is wrong after a partial creation. |
| Send both changes to the first shard first, and read the direction from it | A delayed repair could still delete the items of a later creation. |
| Count deletions on each shard | A partial deletion without marks makes the counts drift apart. |
| **An incarnation that a creation raises** | An unmarked shard with a greater one was created. Any other has missed the deletion. |

**Fix.** From cluster version 5, the router reads each shard's mark and incarnation, finishes the deletion, and then creates the next incarnation. Both writes are conditional on
it, so a delayed one changes nothing. The end of explicit tenants first does the same for every split tenant. A move resets the number on all shards, which covers the concern of
[780](780-opposite-tenant-changes.md) about old numbers: the router reads it anew each time.

**Cost.** One more round of reads for the creation of a split tenant, which now needs all its shards before it changes any.

**Remaining.** Until it is created or deleted again, such a tenant's items stay on the disks of its other shards. A restore still undoes a partial deletion, and prints that.
A partial creation from before version 5 looks like a partial deletion.

**Tests.** `partly_deleted_tenant_is_empty_once_its_marks_are_cleared`, `repetition_of_a_partial_creation_keeps_the_items_written_since`. They were not run without the fix. The finder's
script fails on 0.4.0, and passes now.
