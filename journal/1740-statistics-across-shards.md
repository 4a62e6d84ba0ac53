# IDF statistics across shards

## Problem

A BM25 score needs the tenant's item count and each term's document frequency. A tenant on several shards has them only as a sum,
and writes change the sum between a router's rounds. A result should be exactly that of the states that were searched.
[Journal 1562](1562-sparse-integration-design.md) has the first design.

## Options

| Option | Rounds | Why not |
|---|---|---|
| Each shard uses its own counts, as Qdrant does | 1 | A split changes scores, most for the rare terms that keyword search exists for. |
| Count, then search, without a check | 2 | The weights can be of a state that no shard searched, such as one before the session's own write on another replica. |
| Count, search, and repeat until the sums agree | 2 or more | Every insert changes the count, so under steady writes a slow query never ends. |
| Count on a view, then search that view | 2 | The second round can go to only one replica, so every such query loses hedging. |
| Return each hit's term values and rescore them in the router | 2 | Other weights can change which items are the best k. A bound needs nonnegative values. |
| **Count, search, and on a mismatch search the same views again** | 2, or 3 | Chosen. |

These were compared by reasoning. Only the last was built.

## Design

`client/read/hybrid.rs` loops until the sum that the searches return equals the sum that gave their weights. That check alone makes the
result correct. Retained views only make the loop end:

- `ViewRequest.retention_ms` asks a replica to keep the view that it has searched, by log index. The router asks for four times the
  previous round's duration, and at least 100 ms. A replica keeps at most 256 views for at most 5 s, and declines further ones, because evicting the
  oldest would fail the queries that are nearest to finishing.
- `ViewRequest.position` is a hint. A replica without that view reads its newest one, so there is no error for a lost view, and no handle
  that must be released.
- The third round prefers the replica that answered the second. If it fails, or takes 10 ms longer than before, any replica is asked too.

A retained view is an `Arc` of the published one, so the removal queue already keeps its rows in the indexes.
The first round is a plain query with `only_statistics`, one for each IDF part. It needs no common view, since the check covers it.

A cache of sums would save the first round. It was not built: distinct questions rarely share all terms, and each write to the tenant makes an entry wrong.

## Cost

On four shards, a sparse query took 908 µs of CPU time against 461 µs on one, and a dense one 1,062 against 689.
[Journal 1741](1741-prefetch-and-fusion.md) has the method. The share of third rounds under writes was not measured.

## Tests

- `routing/hybrid.rs`, in virtual time: two rounds without a change, three with one, and an answer within 50 ms when the replica with the view falls silent.
- `sparse/retained_views.rs`: a retained view still returns 90 deleted items from both indexes, and an expired one does not.
- `test_parts_and_statistics_are_of_one_state_during_writes`: every item has the term, so the number of hits determines the right score.
  Three writers insert and delete on four shards, and one node is paused halfway.

No test covers the limit of 256 views, or a purge that waits for a retained view.
