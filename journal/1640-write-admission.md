# Writes wait for queries

## Problem

3 s of 40,000 writes/s at 80% of the capacity failed about 4,000 queries ([1471](1471-admission.md)). The link throttle reacted only
to unlinked rows, and only after a query on the leader had waited 50 ms. Followers do the same work for a write, and their queries did not count.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| One entry in flight for each shard | 48 shards at 3 ms still admit 16,000 entries/s. |
| A rate for each tenant | A burst over 9,000 Zipf tenants has nearly half of its writes in tenants that write rarely. |
| A fixed share for writes | It slows a bulk load on an idle cluster. |
| **A budget for each node, which follows the queries' wait, divided max-min among its shards** | One number in each append response. A bulk load on one shard does not slow the ordinary writes of another. |

The budget's floor, 4 MB/s for each core, keeps ordinary writes unaffected by a query overload. It rests on estimates of 200 µs for an entry
and 25 ns for a byte, which were not measured. A leader pays in quanta of 32 KiB, so a small write does not wait for the whole of a large one.
The budget ends only when it is far above the applied rate, or all waiting writes would be released together.

Waiting writes would have caused load of their own: each was hedged to both followers after 250 ms, and confirmed its leader every 500 ms. A
router now skips both while that leader acknowledges its other writes.

## Results

Failed queries in a burst, with the budget switched off and on in one binary. The small cluster has three nodes of one core, 100,000 rows and bursts of
10,000 writes/s, on a loaded machine. Each figure is one burst.

| | Off | On | Write p99 off; on, s |
|---|---|---|---|
| Small, graph index; first and second burst | 6,830, 6,518 | 0, 5,884 | 1.8, 0.5; 4.3, 6.7 |
| Small, cells | 1,485, 1,210 | 0, 0 | 0.4, 0.5; 6.5, 5.5 |
| `overload` on a 32-core virtual machine, cells, capacity 26,900 | 6,246 | **560** | 0.2; 3.6 |

In the last row, "off" also lacks the changes of 1642 and 1643, and neither run's placement had settled. No write failed there. At three times
the capacity, the ordinary writes had a p99 of 61 ms. The second burst on the graph index met the first one's unlinked rows.

The link throttle, 405 lines, became one rule of the pacer: 2 MiB/s while a voter's backlog exceeds 24 Mi values.

## Not solved

- **The gate is 0 failed queries.** The first failure had waited 152 ms. Whether the onset or the floor causes it is unknown.
- Read replicas apply writes, but report no limit.
- A waiting write holds one of its port's 8,192 requests, also in a proxy.
