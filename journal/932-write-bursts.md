# 932: A burst of writes left a lasting overload

**Found by** the independent test of load. After 3 s of 40,000 replacements/s, two thirds of the queries failed for the 20 s of the run.

**Cause.** The leader admitted 196,608 unlinked rows at 128 dimensions whatever they cost queries, each of which scans them.
Linking was then starved (journal 930).

**Fix.** For 10 s after a query has waited 50 ms for a thread, the limit is 32 times lower. Above it, writes follow the linking
rate, as they do above the usual limit.

**Result.** In two runs, 2,739 of 93,456 and 13,783 of 84,296 queries failed after the burst, against 46,747 of 71,274. Of those,
0 and 140 were in the last 10 s, against 25,573. No backlog remained after 10 s.

**Cost.** A writer that is faster than linking gets `OVERLOADED` sooner on a node whose queries are late. Only the leader's own queries count.

**Tests.** `backlog_stops_at_a_lower_limit_while_queries_miss_their_target` and
`each_overload_stops_the_growth_of_the_backlog_without_stopping_writes`.
