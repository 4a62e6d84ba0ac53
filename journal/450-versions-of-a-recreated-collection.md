# 450: Versions repeated in a recreated collection

**Found by** the independent test of resharding.

**Symptom.** A backfill that had listed the deleted collection attached vectors of the old texts to the new items.

**Cause.** A version was the log index, which starts again in a new collection.

**Fix.** At cluster version 3, the catalog gives a new collection its creation time in microseconds as
`item_version_offset`, if the cluster has ever deleted a collection. The catalog has no list of deleted names, and a
new list would miss the deletions before the upgrade. Comparing the UUID in the backfill's session token was rejected,
because `import --backfill` sends none.

**Cost.** In such a collection a version no longer equals the token's position; `WriteResponse.item_versions` has it,
as after a move. Like a restore, it relies on the clock of the catalog's leader: after a backward step, versions can
recur only by a coincidence of microseconds.

**Test.** `recreated_collection_skips_a_backfill_with_any_earlier_version`.
