# 3280: The retry of a tenant deletion that a creation had finished deleted the new items

**Found by** the regression script of an earlier fix, once it was adapted to [3203](3203-recreated-tenant-had-half-its-items.md).

**Symptom.** A keyed deletion applied on one of two shards (504). The tenant was created again, and 100 items were written. The retry got 504 "opposite change", and the next creation left
none of the 100, with or without a move in between. On 0.4.0 the first shard's items survived.

**Cause.** The creation finishes the deletion under its own write id. The second shard had no record of the caller's key, so the retry applied there. The next creation took that mark for
another partial deletion, and finished it.

| Option | Verdict |
|---|---|
| A retry fetches the recorded results first | A delayed part of the first attempt still has no limit, and every keyed deletion needs all shards before it applies on any. |
| Read the incarnation before each attempt | The retry reads the new one. |
| The creation finishes the deletion under the deletion's write id | Each mark would have to store a write id, also in snapshots. |
| **The first shard that applies it gives the limit** | The other parts never exist without it, and a retry gets it from the recorded result. |

**Fix.** From cluster version 5, a deletion that marks its tenant records `deleted_incarnation` in its result. The router sends a split tenant's deletion to one shard at a time until one
applies it, and to the rest with that `max_incarnation`. A shard's `NOT_FOUND` gives no limit: after a partial creation, the other shards have a later incarnation that must be deleted.

A move resets the incarnations, so the limit cannot follow it. It need not: a tenant that is deleted on only some shards cannot move. If a recorded result has `deleted_incarnation` and the layout is
retired, the deletion has been finished, and the router sends no remainder.

**Cost.** The deletion of a split tenant takes two commits in sequence instead of one, and one more for each leading shard that has the mark already. While the layout's first shard
is unavailable, or led by another node under local routing, it applies on none. Not measured.

**Remaining.** A first attempt from before cluster version 5 has recorded no incarnation, so its retry after the upgrade and a creation still deletes. A deletion that has applied on no
shard applies on its retry, as any write does. If that retry has recorded `NOT_FOUND` results from before a creation, it gets 504 "opposite change".

**Tests.** `retry_of_a_deletion_that_a_creation_has_finished_deletes_nothing`, `delayed_part_of_a_deletion_that_a_creation_has_finished_deletes_nothing`, `retry_finishes_a_partial_deletion` and
`result_of_a_large_deletion_has_the_incarnation_before_and_after_its_steps`. `partly_deleted_tenant_is_empty_once_its_marks_are_cleared` now writes the mark of only the second shard directly,
since a router no longer leaves that state. The first two tests fail when a shard records no `deleted_incarnation`. The adapted script passes with and without its move.
