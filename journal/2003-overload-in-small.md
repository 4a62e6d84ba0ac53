# 2003: `overload` at an eighth of its size, and what stands in the way

## The load generator

Its profile during a flood is flat: 12% in the allocator, 10% in making vectors, 8% in copies, and the rest in the client library. A query costs it 55 to 60 µs on three nodes, and one that the client
refuses about 10 µs, with its vector. Prepared vectors could gain a tenth, and were not built.

The flood now has clients and threads of its own, at a lower priority, and the report has the other tenants' send lag. That was 6 to 32 ms while the flood's was 18 to 1,700. Every answer is still checked.
The benchmark therefore no longer tests a router that the flood shares with other tenants; `scheduler/cluster_tests` does.

## Results

Three nodes of one core, 400,000 rows in 6 shards, `--phase-s 4`, and bursts of 5,000 writes/s. The runs are in their order, on a saturated 32-core virtual machine that loaded rows at half the speed of an hour
before. Both servers had the new tool and client. **The capacity was assumed, and only the last run was valid at it.** 4ed6abb6 also has faster searches, so the columns do not isolate [2000](2000-write-bursts.md) and [2001](2001-order-of-work.md).

| Server | 4ed6abb6 | a6428ad0 | 4ed6abb6 | a6428ad0 | 4ed6abb6 |
|---|---|---|---|---|---|
| Assumed capacity | 6,000 | 6,000 | 6,000 | 5,000 | 5,000 |
| At it: p99 in ms; failed queries | 140; 152 | failed; 1,852 | 51; 0 | 56; 10 | 36; 0 |
| Write burst: failed queries | 0 | 6,309 | 1,291 | 1,527 | 0 |
| Its write p99, s | 7.2 | 3.2 | 7.3 | 3.0 | 6.2 |
| Flood: p99 of busy tenants; of the rest, ms | failed; 120 | failed; failed | 66; 61 | 120; 58 | 64; 57 |
| Their failed queries | 34 | 1,701 | 0 | 1 | 0 |
| Attempts in the flood | 1.13 | 1.31 | 1.09 | 1.16 | 1.13 |
| 3 times the capacity: goodput; seconds until valid | | | | 5,029; 2 | 4,181; 1 |

The generator lagged by 56 and 130 ms in the last row, so it neither shows nor excludes a loss of goodput. One more run of 4ed6abb6, just before these, was invalid at 9,000, 6,000 and 4,000 queries/s.

## What stands in the way

- **No gate is shown.** `overload` has not run at full size with these changes, and the flood's p99 is over 50 ms in every run above.
- The four load scripts of `tests/known_issues` need eight idle cores. Two attempts on five shared ones ended at their timeouts, without a result.
- On the 144 machines, hosts stall nodes for tens of milliseconds, and shards that are 45% idle had a p99 of 32 to 57 ms. Three things would address that, and none is built: a hedge before 15 ms, a part of the attempt
  budget that saturated shards cannot take, and a linearizable read that does not wait for a stalled leader. The simulation needs a model of such stalls and of leaders first.
- The client's random choices have no seed, so the p99 of `scheduler/cluster_tests` varies. It was 28 to 43 ms in 20 runs, against a limit of 50.
