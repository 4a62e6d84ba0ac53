# 1002: `restore-items --undelete` undid a later deletion

**Found by** the independent test of the operator's tools.

**Symptom.** A listed item was restored although it had been deleted again: (1) between two runs with one list, or (2) after
an upsert, between the list and the first run.

**Cause.** A deleted item has no version, so the two absences look equal.

**Fix of 1.** Before it inserts a page, the command appends the page's listed ids to `FILE.undeleted`. A repetition skips
those that are absent, and counts them in a warning. Recording them afterwards would revive items after an interruption.

**Cost.** The list's directory must be writable. After an interruption, up to 2,048 items need a new list. A copy of the list,
or one from a pipe, has no record.

**Case 2 is open.** No shard keeps anything of a deleted id. These designs were considered, and none was built:

| Design | Obstacle |
|---|---|
| Search the dead rows since the list's log position | Compaction and purges remove them at any time. |
| Refuse if the tenant has had any deletion since the list | A tenant in use could never be reviewed. |
| Keep a tombstone for each deleted id | It needs a snapshot format, must follow moves, and keeps ids that a purge promises to remove. |

**Tests.** `repeated_undelete_skips_an_item_that_was_deleted_again`, and the expected failure `restore_items_revives_later_deletion.py`.
