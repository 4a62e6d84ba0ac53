# 787: A partly applied delete with a filter at the limit could not finish after a move

**Found by.** The independent test of routing.

**Symptom.** Each retry got 504, "filter has more than 4096 conditions".

**Cause.** For each retired layout, the router adds conditions and a level of nesting that exclude the ids on which
the write has applied. They counted toward the caller's limits.

**Fix.** `Filter::exclude_slices` keeps all exclusions in one outer conjunction. From cluster version 3, neither
limit counts it. A separate field for the slices would have needed its own path through write plans and bulk writes.

**Cost.** A filter can have 35 more conditions, and one more level. The exclusions still count toward the size of a
request in bytes.

**Tests.** `excluded_slices_do_not_count_toward_the_limits`.
