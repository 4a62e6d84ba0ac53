# 1120: Unread responses displaced small queries of many shards

**Found by** the independent test of memory limits. Behind stalled readers, a plain query of 768 dimensions on
48 shards got 429. The fix of journal 954 caused it.

**Cause.** The router reserved its copies for all shards as one response. Above 512 KiB, that competed with large responses.

**Fix.** `reserve_copies` classifies by the size for one destination. Small copies use up to half of the share of small
requests, which no response can take. The share of small responses would not do: stalled readers fill the half that is
open to reservations above 128 KiB.

**Test.** `unread_points_stay_within_the_limit_and_admit_a_query_of_many_shards`.
