# 3300: One view of each shard for all reads of a request

## Problem

Independent tests of the API, the router and the clients' history found four queries whose answers matched no state of a shard
([3301](3301-groups-mixed-revisions.md) to [3304](3304-tenants-at-different-positions.md)). Each plan sent several reads, and each read took the newest view.

## Options

| Option | Why not |
|---|---|
| Compare the reads' tokens, and start again if they differ | Any write to the shard changes the token, so under steady writes a query never ends. |
| End with a read of the chosen hits, and compare versions | It detects a changed hit, but not a missed one, and each plan would need its own check. |
| Run the whole plan on the replica | Rounds depend on the merge over shards and tenants. |
| Reuse `Query.view` | It is a hint without a failure, and scrolls have none. Routers of 0.4.0 rely on that meaning. |
| Share the views within each search of a batch, but not across it | A dense and a sparse search of one batch could return two revisions. |
| **Pin the view of the first read** | Chosen. |

These were compared by reasoning. Only the last was built.

## Design

- `ReadContext` in raftvec-query gives a plan each of its sessions, with the deadline, the collection, the admission rank and the views.
  Without views it allows one read. A second one fails, and the request starts again with views, so a plan that forgets `pin_views` is slower but right.
- `PinnedViews` in the client lets the first read of a shard go to any replica, with the request's consistency and with hedges. Concurrent reads wait for it.
  Later reads name its position, prefer its replica, and send that position as their token, which saves a ReadIndex round.
- A replica without the view answers with an empty response, and the request starts again, at most five times. It fails a *hedge* as it fails that of an
  expensive read. Otherwise the hedge's quick answer would restart every query whose second read is slower than the hedge delay.
- A read waits only for its own tenant's entries. The first read of a request for several tenants therefore sets `covers_all_tenants`.
- A view from before a move would show the tenant as empty. The replica compares the tenant's layout in the retained and the newest view, and the
  router compares the layouts of a tenant's reads.
- Descriptions only check names and models, and use no view. A query with `with_vector` names thus still has one read of items.
- Nodes of 0.4.0 return no position. The router then reads as before, so the guarantee holds once all nodes are upgraded.

## Cost

A query with one read sends no new field and retains nothing. The later reads of a request go to one replica of each shard, so a batch of slow
searches no longer uses three. If that replica falls silent, the request starts again after 250 ms. A request whose reads span over 20 s fails
while its shard is written. [3314](3314-cost-of-pinned-views.md) has the measurements.

## Tests

`routing/pinned_views.rs` in virtual time, `store/pinned_views.rs`, and `http/pinned_reads.rs` on real nodes, which also catches the mutation
`ReadWithoutPinnedViews`. In 90 s of faults, the audit of concurrent writers checked about 2,900 such queries and pages, and rejected none.
