# 3038: The scripts of earlier bugs on a build of 0.5.0

The 153 scripts of the bugs that were fixed up to 0.4.0 ran on 1fe0f638, on a machine that other tests kept busy. 148 passed.

| The other 5 | Reason |
|---|---|
| 2 | They ended in their set-up once, and passed in a second run: `recover_counts_disk_that_is_catching_up` and `restore_undoes_acknowledged_schema_changes`. |
| 1 | A script of a drop during a move ended in its set-up, as it does on 0.4.0 under the same load. It says nothing about this build. |
| 1 | `vector_update_with_repeated_id_keeps_stale_vector` removes an omitted vector, which now needs a header (journal 3023). It passes with that header. |
| 1 | `tenant_deletion_retry_after_move_deletes_twice` asserts a partial state in its set-up that a creation now clears. |

**Calling the last one obsolete would have been wrong.** Once its set-up was adapted, it showed that the fix of partial deletions let a keyed retry delete new items (journal 3280).
A script that fails in its set-up after a fix must be adapted and run, not dropped.

## Scripts of 0.4.0's bugs that assume what their fix removes

| Script | Adaptation |
|---|---|
| `replaced_machine_loses_writes_after_recover` | `cluster recover` now refuses until the operator adds `--no-former-machine-returns`. |
| `search_after_with_idf_repeats_and_skips` | The cursor passes on the page's `statistics`. |
| `renewed_view_serves_deleted_items` | It builds a `ShardRoute` itself, which needs `max_cluster_version` (journal 3020). |
| `override_stays_armed_during_catch_up` | An override of a shard that lacks a replica needs a catalog leader. |

## Scripts that prove less than they seem to

- The script of the tenant's key that moved its tenant passes without reaching the move. The test in `scripts/test` is the evidence (journal 3027).
- The script of words that depend on case and combining marks still fails for BM25, whose terms equal Qdrant's. It remains an expected failure. Text matches are fixed.
