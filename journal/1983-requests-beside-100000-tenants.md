# 1983: The CPU time of requests beside 100,000 tenants

## Problem

No request may cost over 1.5 times as much beside 100,000 tenants as beside 100. Only a tenant's deletion had been measured.

## Method

Twenty HTTP requests on three nodes with one shard, whose tenants have one item each. The first measurement ran the two clusters in turn, and subtracted the idle rate. Equal work then differed by a factor of two on the busy machine. The second
alternated between two running clusters request by request, and counted `perf` samples. It includes the idle rate, which pulls cheap requests' ratios toward 1, and it separates the saves.

| Request | Ratio before, first method | After, second method | Cause |
|---|---|---|---|
| `/metrics` | 206 | 0.8 | The size of every tenant's index, also for each load report |
| Get a collection; its coverage | 42; 37 | 1.05; 1.05 | A description built a status for each tenant to sum them |
| Declare a tenant | 27 | 1.1 | The same |
| Repeat a payload index's declaration | 34 | 3.0 | Both, and then a refresh of all fields |
| Create a tenant; delete one | 3.6; 1.4 | 1.2; 1.3 | Saves, see below |
| Filtered count | 2.3 | 1.4 | Not found. A save ran meanwhile. |
| Twelve others: queries, reads, writes, edits, status | 0.6–1.0 | 1.0–1.1 | |

A shard now keeps the sums over its tenants as it changes their records. A test compares them with a scan after random changes. With 2,000 tenants or more, the sizes of the indexes are reused for 300 µs per tenant, or until the rows
change by 3%. A repeated declaration no longer starts a refresh, which was its remaining cost. That last change was not measured.

## What remains

- **A save visits every tenant's index:** about 0.4 s on each replica with 100,000 tenants, however little has changed. With the saves that fell into their intervals, creating, declaring and deleting 200 tenants cost 3.7, 2.0 and 2.3 times as
  much. The index's root file would have to be split, or saved as deltas.
- A description still visits the declared tenants, and its token the moved ones. Declaring n tenants therefore takes quadratic time.
- Listings, and changes to the schema of all tenants, visit them all by their nature.
