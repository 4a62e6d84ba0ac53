# 050: The search loop

All figures are for one thread at 3 M x 128-d, on an 8-core AMD EPYC (Zen 5) virtual machine. The same
binary varied between 13,000 and 19,000 queries per second from one process to the next, so later
comparisons switch between variants every 100 queries within a process.

## Roofline

Recall 0.95 takes about 1,100 distances. At 9 ns per random cache line (journal 048), with edge lists
and reranking, that is about 13 µs. The search takes 35 to 42 µs. In profiles, about a third of it waits
in prefetches, and the distances, the visited set and the beam take about a seventh each.

## Steps

The first version of journals 048 and 049 answered only 10,600 queries per second at recall 0.957. I had
assumed that prefetches are free and that memory is the limit. But the profile showed a prefetch
waiting as long for one edge list as for 16 records, which suggests that each burst waits for one
address translation. And a distance took about 190 instructions.

| Change | Result |
|---|---|
| Prefetching the neighbors of up to four nodes in one burst; thin pointers; the chunk index from a float's exponent | 13,500 per second at recall 0.959, in another process |
| One node per step instead, in the final code | 65.7 µs against 58.4 |
| One node per 5, 8, 10 or 16 beam entries | 57.5, 53.4, 50.5, 52.5 µs; recall 0.954 to 0.950 |
| A direct-mapped visited set, SIMD insertion into the beam, and branch-free selection of entry points | 20,000 per second at recall 0.952. They were not timed separately. |

## What gained nothing

| Variant | Result |
|---|---|
| A hash set with probing against a bitmap, for visited nodes | 13,500 against 14,200 per second: mispredictions instead of cache misses |
| A visited set of twice the size | 50.0 µs against 50.0 |
| Non-temporal prefetches; prefetches into the outer cache | 50.2; 90.7 |
| Comparing a step's records at once, instead of one step later | 48.5, with 0.002 less recall |
| Scanning 256 entry points instead of over 1,000 | 48.4 |

## Interleaved queries

`experiments/code-widths` at 1 M x 128-d and recall 0.95, in µs per query, three alternating runs:

| Queries at once | Nodes per step | Time |
|---|---|---|
| 1 | 1 | 56, 55, 58 |
| 4 | 1 | 41, 41, 44 |
| 8 | 1 | 55, 41, 48 |
| 4 | 2 | 39, 39, 44 |
| 1 | 3 | 41, 40, 43 |

Interleaving and several nodes per step fill the same bursts. The latter also serves a lone query and
linking, so the index does not interleave.

## Huge pages

Only chunks of 8 MiB had huge pages, so tenants below about 65,000 rows had none. Random reads of 128
bytes took 17 ns with them and 44 without on one machine, but 14 and 16 on another. Chunks now come from
shared regions of huge pages, and grow by an eighth instead of doubling, because their unused part is
resident. The gain for searches was not measured by itself.

## Against other indexes

The same vectors and 10,000 queries, three alternating runs. SymphonyQG is `rabitqlib` 0.11.1 with its
defaults, and hnswlib 0.8.0 has M = 16 and efC = 100. Their rates are interpolated to recall 0.95.

| | Queries per second | Bytes per vector, with the original |
|---|---|---|
| raftvec at recall 0.951 | 28,977, 26,486, 24,025 | 781 |
| raftvec as calibrated, recall 0.968 | 22,808, 20,826, 18,842 | 781 |
| SymphonyQG | 11,470, 9,670, 10,890 | 1,408 |
| hnswlib | 2,290, 2,420, 2,150 | 661 |

An earlier series gave 17,200 to 19,200 against SymphonyQG's 10,500 to 12,900, only 1.4 to 1.8 times.
The factor that lowers the margin for such curves had also lowered the width at which a query counts as
hard, so searches widened as after a shift. That does not explain everything: the calibrated setting,
which the fault did not affect, ran at only 15,000 to 16,200 in that series.
