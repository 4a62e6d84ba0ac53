# 862: MMR with an offset returned short or empty pages

**Found by** the independent test of clients. Of 100 items, `limit` 10 returned 6 at `offset` 4 and none at 10.

**Cause.** Without `candidates_limit`, MMR ordered `limit` candidates, and the offset was dropped from those.
The local mode of `qdrant-client` does the same, and a test compared the two. A caller takes a short page for the last.

**Fix.** The default candidates are the page that the query has without MMR. Pages are then full, and as disjoint as
ordinary ones. The first page is unchanged, and so is every query with `candidates_limit`.

**Rejected without a run.** A default of `limit + offset`. Each page would be cut from the order of another set, so
page 2 could repeat ids of page 1.

**Cost.** It differs from that reference. `candidates_limit` equal to `limit` gives the old result,
and the comparison in `test_queries` now sends it.

**Test.** `test_mmr_pages_are_full_and_list_each_id_once` got one page of five without the fix.
