# 3413: `restore-items` exited with 0 without restoring

**Found by** two independent tests, of backups and of a user's workflows.

## After a move during `--list`

**How it showed.** `--undelete` left 12,288 of 100,000 items deleted, and warned that they had been deleted again.

**Cause.** Each page of the list marked its ids with `MARK_ABSENT`, which creates the marker if the shard has no valid one. After a move or a delete by filter, a later page
so created a marker with the same id, without the earlier pages' ids.

**Fix.** From cluster version 5, the command creates the marker once, with ids that reach every shard of any layout. The pages use the new mode `EXTEND_MARKER`, which
fails without a valid marker. The extra ids change nothing, since `--undelete` inserts only listed items.

Keeping a tombstone of each ended marker would not cover a move, whose target never had the marker. Comparing the layout before and after would not cover a delete by filter.

**Test.** `list_fails_if_its_marker_ends_between_two_pages`.

## Changed items in a file of ids

**How it showed.** `--only IDS --list` omitted every changed item, and `--only IDS --overwrite` overwrote none.

**Cause.** A line without a `version` had 0, which stands for a deleted item.

**Fix.** A line with neither `version` nor `marker` selects its id in any state. `--overwrite` refuses it, as `--undelete` did, since a later edit would go unnoticed.

**Test.** `file_of_ids_lists_changed_items_and_is_refused_for_overwriting`. The tests with real nodes fail on the binary of 0.4.0.
