# 1382: Pages of an approximate query

**Problem.** The page at `offset` was the tail of a search for `offset + limit` hits. A larger search finds items
that a smaller one missed. Each such item shifts a hit of the previous page into the next one, and is itself
never returned.

**Result.** 60,000 vectors of 128 dimensions with 16 degrees of freedom, three replicas, 200 queries of five pages
of ten. One run each; recall is of the 50 hits together.

| Pages | Replicas | Queries that repeat an id | Recall |
|---|---|---|---|
| `offset`, 0.3.0 | One | 66 | 0.990 |
| `offset`, 0.3.0 | In turn | 80 | 0.987 |
| `offset`, now | One | 0 | 0.999 |
| `offset`, now | As one idle node chooses them | 0 | 0.999 |
| `offset`, now | In turn | 67 | 0.991 |
| `search_after` | In turn | 0 | 0.996 |

## `offset`

| Option | Result |
|---|---|
| Make pages with an offset exact | The first page is still approximate, so it can hold an item whose exact rank is on the second. |
| Search for 1,000 hits for every page | Every ordinary query pays for paging. |
| Repeat each earlier page's search | Quadratic: 999 searches for `limit` 1 at `offset` 999 |
| **Tiers of 1, 1, 2, 4, ... pages** | Each tier is one search without the hits of the earlier tiers. A page takes at most 11 searches, for less than four times `offset + limit` hits in total, and only the last reads payloads. |

The first tier is the first page's search: `offset % limit` hits, or `limit`. Tiers end at page boundaries, so all
hits of a page come from one read and cannot show half of a write. A query without `offset` is unchanged.

**What no server can decide.** A request says only how many hits the client has, not which. Let replica A find
{x} for k = 1 while replica B, whose graph differs, finds the nearer {y}. One client has page 1 from A and another
from B, and both send the same request for page 2. The first needs y and not x, and the second x and not y. The
same holds for one replica whose graph changed between the pages, and for earlier pages of another `limit`. Only
state in the request, or identical results everywhere (`exact`), can settle it. Asking every replica for its
first page and excluding all of them would omit both x and y, need all replicas up, and still miss a changed graph.

## `search_after`

The cursor is the last hit's score and id. Scores come from the original vectors, with kernels that return
identical results on all CPUs, so (score, id) is one total order on all replicas and layouts. Each page lies
strictly after the cursor, so no id repeats whatever the graphs find. An item that a search misses is skipped,
which is the usual recall; with `exact` none is.

A shard searches for 2k candidates and doubles that until k lie after the cursor and the farthest candidate does
not tie with the last hit. Without the second condition, a page would end with arbitrary members of a group of
equal scores, and the cursor would skip the others. That is also why the first page sends an empty cursor. Beyond
1,000 candidates the shard scans. In a query of several tenants, equal ids are ordered by tenant, so the cursor has
the tenant too. A score of -0.0 is ranked as 0.0, because protobuf omits both, and the cursor would repeat its page.

| Event | Effect |
|---|---|
| Move, split, failover, old or empty disk, backup and restore, proxy | None: the order depends only on vectors and ids, and no server stores a cursor. |
| Write, payload edit, deletion, purge | Other items keep their positions. An item whose vector changes can appear twice or not at all. |
| Generation change, tenant key, memory limit | As for any query |
| Rolling upgrade | 0.3.0 would ignore the cursor, so routers refuse it before cluster version 4. |
