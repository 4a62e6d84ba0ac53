# 084: Saving payload indexes

## Problem

Journal 064 left payload indexes out of snapshots, and a returning replica rebuilt them while it
served. Its filtered queries parsed payloads meanwhile. Three of six runs of `restart --payloads` and
`empty-disk --payloads` were invalid, with a query p99 of 171 to 667 ms, and `empty-disk` took 6.5 to
7.6 s. Two keys on 3,000,000 rows are 12,000,000 parsed payloads, or about 6 CPU-seconds. The indexes
themselves are 50 to 70 MB, 2% of the snapshot.

## Options

| Option | Why not |
|---|---|
| Build before serving | Adds about 3 s on two cores to a restart of 0.4 s |
| Save only the indexes of item segments, and derive those of slots | One random read for each row and key at every load |
| A file for each block | 560 files and syncs for 188 tenants and two keys |
| Write every index that changed in memory | Under queries and spread writes that is all of them, in every save |
| **Packs, and a root that lists each block's stale rows** | Chosen |

Only the last was built. Journal 064 had two objections, and the list of stale rows answers both:

- *Sweeps change the slots.* A saved index stays until a newer one covers 1/32 of its block more. Until
  then a save writes two or three bytes for each changed row.
- *The graph changes while it is saved.* The indexes are captured with the log position, but their stale
  rows are listed after the graph is written. The list then includes every slot that a migration
  refilled during the save. If the vector index has to be rebuilt, its rows get other slots, and the
  load drops the indexes on them.

Dictionary entries got a fixed layout, so a load copies only the texts. It checks the offsets that
could cause a panic, in parallel with the id map and the graph. Parsed rows count as unsaved recovery
work. Otherwise the last snapshot of an import would precede the indexes, which are built last.

## Result

`raftvec-bench SCENARIO --payloads`, 3,000,000 rows. Three nodes and the load share an 8-core AMD EPYC VM.

| Scenario | Time to serve, s | To full speed, s | Query p99, ms |
|---|---|---|---|
| `restart`, warm | 0.40 | 1.3 | 8.8 |
| `restart`, cold | 1.36 | 3.1 | 16.7 |
| `empty-disk` | 2.71 | 3.6 | 14.5 |

Both runs are valid. They are single runs, and did not alternate with the earlier build.

## What the tests found

The new fuzz test changed a posting so that a row occurred twice, and a delete by filter deleted it
twice. Matches now pass through a bitmap (journal 085), which cannot repeat a row.
