# 934: Optional copies lost their throttle

**Found by** the benchmark on 144 machines (journal 147), where busy shards refused queries while read replicas were copied. The independent test of
load saw the mechanism on one machine, but no repeatable refusals.

**Cause.** An overloaded donor suspends its limit, because a returning voter ends the overload (journal 140). It did so for any
copy, and each copy also started without a limit.

**Fix.** The leader marks its offer as optional if the receiver is a read replica and every voter responds. The receiver passes that on
in each request. Optional copies have their own limit, which starts at 10 MB/s and is never suspended. Both fields are
trailing ones, so a copy that involves an earlier release counts as required.

The role alone would not do: the replacement of a lost voter also starts as a read replica.

**Result.** On one machine, the donors' transfer threads stayed at 3% of a core or less, where they had risen to 20%. No query failed
in either run. It was not measured on 144 machines.

**Cost.** A saturated shard gets its read replicas more slowly: 39 s instead of 8 s for two copies of 580 MB, in runs at different loads.

**Tests.** `copy_is_optional_only_for_a_new_member_while_no_voter_is_missing`, `donors_limit_only_an_optional_copy_from_its_start` and
`optional_copy_keeps_the_least_rate_until_the_overload_ends`.
