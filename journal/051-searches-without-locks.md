# 051: Searches without locks, and the cost around them

## Locks

A search took five locks: the map of tenants, the tenant, the table twice, and sometimes the
maintenance queue. Low-priority threads hold them too, so one that was suspended could stall every
query of a tenant. I found this by reading the code, and did not measure its effect on latency.

The alternatives were to publish at each place that changes the state, or once at every unlock. The
second cannot be forgotten, so the lock's guard compares five fields and publishes a new copy if one
differs. That copy holds the pin of journal 006. The link queue changes with every write, so searches
read a four-level bitmap of its slots instead. A test searches while it holds the table's lock.

## The row store

With 188 tenants on one node, 12% of the server's CPU went to the row store's lookups of ten hits, each
a chain of cache misses. Prefetching each step for all hits cut that to under 5%. These are shares of
two profiles. The totals of those runs, 85 and 92 µs per query, are not comparable: the second also
had the rejected calibration interval of journal 049, and scanned more.

## Scans

Small tenants, unlinked rows and the candidates of a filter are scanned. They now compare the coarse
plane first. Time per query on the machine of journal 050, alternating every 100 queries:

| Data | Sequential, whole codes | Prefetched, whole codes | Coarse plane first |
|---|---|---|---|
| 3 M x 128-d in 188 tenants | 37.8 µs | 38.7 | 34.6 |
| 300,000 x 128-d in 300 tenants | 40.7 | 37.8 | 33.7 |
| 200,000 x 768-d in 300 tenants | 74.2 | 74.0 | 62.8 |
| 500,000 x 128-d isotropic, always scanned | 5.2 ms | 9.8 | 4.3 |

Recall did not change. The graph threshold fell from 8,192 rows to 2,560, because graph searches
gained more than scans. With 188 tenants, the last step from 4,096 raised the index from 263 to 273
bytes per row. Its gain, from 32 to between 22 and 32 µs, is within the noise between processes.
