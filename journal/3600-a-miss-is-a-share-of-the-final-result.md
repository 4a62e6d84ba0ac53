# 3600: A miss is the share of the caller's final result that is lost

**Problem.** An independent test of the index found three ways in which audits passed while the caller's recall was 0.11 to 0.94
([3601](3601-threshold-hid-misses-from-audits.md), [3602](3602-reranking-hid-misses-from-audits.md), [3607](3607-shards-underestimated-their-misses.md)).
An audit divided the missed rows by the number that the shard returned, which is not what the caller receives.

## Decision

`audit/miss_share.rs` has the only definition. Its input is a `ResultSelection`, which `Query.selection` fills: the threshold, the least number of hits that the caller
may keep, the number of shards and the merged k. It sums, over the missed rows, the probability that the row is among the n that the caller keeps, times shards / n.
The worst n counts, in steps of 4 from the least one. The weight of the best row and the presence of a threshold are part of the audit class.

| Option | Why not |
|---|---|
| Judge the worst prefix of every query, without a new field | Plain queries would scan for misses that cost them 1%. It also misses a threshold that 2% of the queries pass, and a shard's weight above 1. |
| Scan for all such queries | Every query of a tenant on several shards would scan. |
| Send `Query.score_threshold` | It needs cluster version 4, and removes hits. A field that changes no result needs no version, since 0.4.0 ignores it. |

The new parts of the class use spare bits of its first byte, so the index files keep their format. Release 0.4.0 loads those classes and never looks them up.

## What remains

- A router of 0.4.0 sends no selection, so a shard counts misses as that release did. Cluster version 5 refuses those routers.
- Several tenants had a weight of at most 1 for a row, until [3653](3653-tenants-underestimated-their-misses.md).
- Tables without cells, which exist only until cluster version 4 has converted them, have no audits.
