# 950: HTTP requests with 100,000 items aborted a node or proxy

**Found by** the independent test of memory, with 64 concurrent upserts of 1.5 MB under `RLIMIT_DATA`.

**Cause.** The estimate for JSON searched for three keys of filters (journal 524). A point of 15 bytes counted 60, and
takes about 900 as parsed, routed and logged.

**Fix.** One pass over the body now counts every value, so a new route or field is covered without a change. Only the
payloads and vectors of the known shapes count less. The pass also counts what one field multiplies: a batch copies a
generation's name into each vector, and an error message quotes a string with up to six bytes for each.

Siblings, from reading the code: a batch copied an overlong collection name or tenant header into up to 100,000
sessions, a body in one-byte chunks counted 4 bytes for each list entry, and an error response had no size limit.

**Cost.** Under a memory limit, fewer requests with many small elements run at a time. The estimate is about twice the
allocation for points, and up to twelve times for ids. The time of the pass is not measured.

**Test.** `no_request_allocates_more_than_it_reserves` runs a node and a proxy under a counting allocator, and compares
the peak of the heap with that of the reservations for each shape.
