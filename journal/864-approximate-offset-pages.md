# 864: Approximate offset pages still repeat ids

**Found by** the audit of the known faults (reads-15). Journal 136 rejected several fixes without a run. This entry runs them.
The bug stays open.

**Attempts.** A script sent the reads that a router would send for each design, to a release build with three replicas
of 60,000 unchanged items of 128 dimensions. The table counts the queries, of 200, that repeated an id in five pages of ten.

| Design | Pages through one node | Through alternating nodes |
|---|---|---|
| Today: a search for `offset + limit` | 78 | 68 |
| Pages after the first are exact | 10 | 10 |
| A page repeats the searches of the earlier ones, and excludes their hits | 0 | 25 |
| Every page is cut from a search for 100 | 0 | 3, and 28 in ten pages |
| Every page is cut from a search for 1,000 | 0 | 0, also in 100 pages |
| Every page is exact | 0 | 0 |

The nodes' CPU time per query, in three alternating rounds on a busy machine, was 0.5 to 1.1 ms for k = 10,
2.9 to 4.0 ms for k = 1,000, and 8.8 to 10.3 ms with `exact`.

**Why only exact search suffices.** A first page is an ordinary query. For 10 of the 200 queries, replicas returned different
first pages. Let x be in the first page of replica A and not in that of B. The requests for the later pages do not say which
of them the caller has. If one of those pages has x, it is a repeat for A's caller. If none has, B's caller never gets it.
All replicas must therefore return one first page, at all times. Their graphs differ, and change without writes, so that page
must depend on the items alone.

**Why the search for 1,000 is not kept.** Its 0 is no guarantee: it is the design of the row above, with rarer misses.
It must also apply to first pages, which have no `offset` field, or the `offset` 0 that LangChain sends with every search.
Every HTTP query would take 3.5 to 5.7 times the CPU on this small tenant, and `exact` grows linearly with the tenant.

**What remains.** The two methods of docs/http-api.md. `test_approximate_pages_repeat_no_id` stays an expected failure.
