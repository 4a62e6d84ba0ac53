# 805: Exact pages skipped ids during the upgrade from 0.2.0

**Found by.** The independent tests of the clients and of the operator's tools.

**Symptom.** With one of three nodes upgraded, each pass over 900 ids omitted 9 to 23.

**Cause.** The order of journal 410 applied at every cluster version. That entry wrongly accepted this as a cost.

**Fix.** A shard orders equal scores by row until its log reaches version 3. Its result says which order it has, and the
router merges accordingly. The router's cached cluster version would not do: an idle router's can be arbitrarily old.

**Cost and limits.** A pass that spans the rise of the version can still repeat or skip equal scores, as can one that
alternates between a node and a proxy of 0.2.0 after the rise.

**Tests.** `equal_scores_are_ordered_by_row_before_format_version_3`,
`equal_scores_are_merged_by_id_only_if_the_shards_order_them_by_id`.
