# 064: Payload indexes

## Problem

Every tested row's JSON was parsed, at 350 to 550 ns for 200 bytes. On 3,000,000 rows, a query for
k = 40 took 80 ms if 1% matched, 300 ms at 0.1%, and 2 s if nothing matched. Any filtered count took
over a second. A third of production queries filter, and most library users declare no index.

All figures are from an 8-core AMD EPYC VM, where one figure varies by up to 1.5x between runs.

## Which rows an index addresses

- **Item segments** are immutable and were the first plan. But a search knows only a slot, which is
  three dependent cache misses from its item, and a match would need a map back to its slot. A small
  tenant's rows are also spread over all 92 segments of its shard. We estimated 100 µs of dictionary
  searches for a 30 µs query, and did not build it for queries.
- **A cache of bitmaps for each filter** fails on ranges whose bounds differ in each query.
- **Blocks of a tenant's slots** need no translation in either direction. Slots are reused, so each
  table logs its recent reuses, and a read treats those slots as unindexed.

Queries use slot blocks. The other operations must not depend on the vector index, so they use the
same structure on item segments.

## Layout

`experiments/payload-index-layouts`: 3,000,000 rows with 1,000 values, three alternating runs.

| Layout | List 0.1% (µs) | List 1% (µs) | Test a row for a 10% range (ns) | Bytes for each row |
|---|---|---|---|---|
| A column of codes | 312, 342, 302 | 786, 828, 771 | 25, 9, 11 | 2.0 |
| A Roaring bitmap for each value | 60, 60, 46 | 527, 515, 381 | 10,820, 7,524, 7,319 | 2.1 or more |
| A column and posting lists | 5, 5, 4 | 18, 13, 16 | 31, 36, 31 | 4.1 |

We chose the last. Bitmaps test a range by asking each value's bitmap, and a column reads 6 MB to find
3,000 rows. In the product a key takes, for each of the two kinds of block, 4.0 to 4.5 bytes for each
row with few distinct values, 20 for distinct floats, 22 for three tags, and 23 to 26 for 100,000
distinct strings.

## Undeclared keys

An index is derived data, so a read can request one for any key. A declaration only builds it earlier
and keeps it. Building one key takes 0.2 to 1.2 s on 8 cores, and reads parse payloads until then.

## Gains

`measure_filters DIRECTORY --case 'integer range, 1%'`, three alternating runs, in ms. Each row adds
to the one above. The graph search had become faster since the figures at the top.

| Change | Query | Count | Count without index | Build for slots |
|---|---|---|---|---|
| None | 46, 60, 49 | 1,142, 980, 959 | 1,068, 1,442, 979 | |
| Indexes | 1.8, 2.1, 2.1 | 1.7, 2.4, 2.6 | 1,585, 1,214, 1,430 | 606, 705, 345 |
| A scanner that skips values without validating them, in place of `serde_json` | 2.1, 3.0, 2.2 | 1.7, 2.6, 2.4 | 803, 919, 834 | 260, 174, 353 |
| No second test or tenant check of an exact index result | 3.3, 2.2, 3.3 | 0.20, 0.14, 0.19 | 806, 540, 913 | 325, 216, 260 |

The last two changes do not touch an indexed query, so that column shows the noise. We expected the
scanner to help queries without an index too. It did not (56 to 59 ms against 58 to 61): their rows
are scattered, and the cache misses dominate. Journal 065 continues with queries.

## Not saved in snapshots

Saved indexes would be rewritten after every sweep, and would have to match a graph that is saved
while it changes. A returning replica builds them again instead: first those that reads request, and
the rest when the vector index has no work. Loading and replay do nothing for them.

One run of `raftvec-bench restart --payloads`, with all nodes and the load on the 8 cores: warm, 0.57 s
to serve with a query p99 of 16 ms and a maximum of 171 ms; cold, 4.4 s with a p99 of 68 ms, which is
**invalid**. Full speed took 11 and 17 s. The share of the payload indexes in those was not isolated.
Until its key is indexed, a filter that matches almost nothing takes over a second on this tenant.

## A bug

The model test failed at its 40th seed: in a conjunction, a newer index listed a row that an older
index of another key did not cover. The model test now also reads between single maintenance steps.
