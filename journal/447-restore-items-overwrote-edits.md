# 447: `restore-items --overwrite` overwrote concurrent edits

**Found by** the independent test of the operator's tools.

**Symptom.** Acknowledged edits between an item's comparison and its replacement were lost.

**Cause.** The replacement was conditional only on the item's existence.

**Fix.** The new `UPSERT_MODE_UPDATE_AT_VERSION` replaces an item only at the version that was compared. Earlier
releases refuse an unknown mode before the log, so no old entry has it.

**Cost.** `--overwrite` is refused until the cluster has version 3.

**Test.** `overwrite_skips_an_item_that_is_edited_after_its_comparison`.
