# 1521: Fewer and larger slices, and fewer moves in a bulk load

**Problem.** With 150 M rows of 9,000 Zipf tenants, a query took 3.4 shard requests if the tenants were declared and 2.0
otherwise. Declarations used one shard for each million rows, and the resharder one for two million. An undeclared load
moved 58% of its rows, mostly to fill one shard for each of 144 nodes.

All figures here come from the real planners in models (`raftvec-resharding/tests/bulk_load.rs`, and
`raftvec-cluster/src/planner/tests/layout.rs`), unless they say otherwise. A request costs 150 µs plus a curve through the
measured searches: 107 µs at 250,000 rows, 209 at 1 M and 409 at 3.1 M. Clients divide a shard's reads equally.

## Slice size

Utilization is that of the busiest node after the worst loss of a rack, at 100,000 queries/s on 144 nodes of 2 cores and 8 GB.

| Target | Declared fan-out | Shards | Cores | Utilization with voters only | With read replicas | 768-d | 768-d, 16 GB |
|---|---|---|---|---|---|---|---|
| 1 M | 3.4 | 150 | 109 | 1.09 | 0.69 | 1.09 | 0.71 |
| 2 M, as many shards as in 0.3.0 | 2.03 | 144 | 76 | 1.46 | 0.56 | 1.41 | 0.56 |
| 2 M | 2.03 | 75 | 76 | 1.41 | 0.56 | 1.41 | 0.56 |
| 2.6 M | 1.70 | 59 | 66 | 1.58 | 0.58 | 1.58 | 0.58 |
| **3.2 M** | 1.58 | 58 | 63 | 1.69 | 0.56 | 1.69 | 0.46 |
| 4 M | 1.40 | 54 | 57 | 1.85 | 0.61 | 1.85 | 0.61 |

3.2 M is the largest target that costs no capacity with a rack down. 4 M meets the fan-out target of 1.4, but its
busiest node is 9% busier, and a slice can grow to 6 M rows before it is split.

I expected the capacity to rise with the saved CPU. It did not: see "What remains".

At 768 dimensions, 8 GB nodes are full with their voters, and a larger slice only hurts. The default target therefore
follows the median node's memory and the dimensions, and is 2.04 M there. That equals 0.3.0 for undeclared tenants, but **is
worse than its declared 1 M (1.41 against 1.09)**. The default is fixed at the creation, because a router needs it for a
declaration and has no node reports. Existing collections keep their target.

Declarations now use the same function and target as splits. `shards_number` of the HTTP API was sent as a multiple of a
million items, so it now has a field of its own. Its `expected_item_count` is unchanged, so a repetition across an upgrade matches.

## Rows copied

All tenants grow together, and the planner runs 32 rounds during the load. Each row adds one change.

| Change | Fan-out | Shards | Copied | Copied if planning begins after the load |
|---|---|---|---|---|
| 0.3.0 (measured on real processes: 2.0 and 58%) | 1.86 | 144 | 56% | 59% |
| A target of 3.2 M | 1.40 | 144 | 45% | 58% |
| Beyond 16 nodes, one replica for each node instead of one shard | 1.40 | 48 | 25% | 25% |
| A split adds shards for its slices | 1.40 | 52 | 22% | 27% |
| The largest tenants go first | 1.40 | 52 | 22% | 27% |

The order gains nothing here, because the model's moves take no time. The node rule alone, at 2 M, gives 43%.

| Variant of the last row | Fan-out | Copied |
|---|---|---|
| 1, 8, 32 and 128 rounds | 1.55, 1.40, 1.40, 1.40 | 27%, 27%, 22%, 18% |
| 100, 125, 175 and 200 M rows | 1.36, 1.36, 1.40, 1.83 | 24%, 21%, 21%, 37% |
| Sizes projected by 1.25, 1.5 and 2 | 1.83, 1.83, 1.94 | 37%, 39%, 49% |
| The largest tenants are loaded first | 1.55 | 41% |

**Projecting sizes from the growth rate failed.** The end of a load is unknown, so the last projection always overshoots,
and adds shards and splits that no merge undoes. The growth rate sets the planner's interval instead, because frequent
rounds move tenants while they are small: a round follows each growth by 1/64, where the interval used to double to 64 s.

## Real processes

One undeclared `peak` of each version, with 300,000 rows on four nodes and a target scaled by the rows:

| | Shard requests per query | Shards | Moves | Rows copied |
|---|---|---|---|---|
| Before | 2.26 | 75 | 652 | 25% by splits; balancing was not recorded |
| After | 1.85 | 59 | 371 | 32%: 24% by splits, 8% by balancing |

**This run misses the gates of 1.7 and 25%.** The load took 13 s, so nearly all planning followed it. At this size the
largest tenant also has 11.5% of the rows instead of 10.3%, and got six shards instead of five. No answer was wrong. The gain of
the shorter interval has not been measured on real processes.

## What remains

1. **The busiest node has 0.56 with a rack down, and the mean 0.25.** A shard's outage utilization ignores the other
   shards on its nodes. The busiest node has 0.53 cores of a hot slice and 0.32 of another shard with three replicas. Count
   the other load, or keep hot slices off such nodes. The model's equal division of reads and its initial placement, which
   ignores sizes, may overstate this.
2. **Read replicas follow load, so a large slice is unprotected until load arrives.** With voters only, the busiest node has
   1.69 instead of 1.46, or 1.09 if declared. The model copies at once; a busy donor needs minutes for 3 GB.
3. **A load in the order of size** splits large tenants onto initial shards that are still empty. The tenants that hash there
   later must leave. Preferring added shards for splits should avoid that.
4. **A split copies all rows**, and is about 16 of the 22 points. From 2 to 4 shards, half could stay. The 10% target needs that.
5. The target should follow measured bytes, added generations and free memory, instead of an estimate at the creation.
6. The model omits latency, and reads of vectors from disk once a node's replicas exceed its page cache. No layout ran at full size.
