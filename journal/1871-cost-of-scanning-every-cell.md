# 1871: The cost of scanning every cell

Journal 1803 makes a search without a graph scan all sketches. This entry compares it with the stopping rule alone, and with the last round of journal 1870.

```sh
CARGO_PROFILE_RELEASE_LTO=thin cargo run --release -p raftvec-index --example recall_suite -- --indexes cells --data shard,shard_768 \
    --row-count 100000 --query-count 200 --seed 1871 --kinds ordinary --phases fresh --deployment-mix --query-thread-count 1
```

Times are mean µs of thread CPU for the deployment's mix, with seeds 1871, 1872 and 1873 in that order. The three builds ran at once on four cores of a
32-core virtual machine. Its load fell from about 50 to 7 meanwhile, so compare only the same seed. The ratio is the last build over the first.

| Dimensions | Rows | Stopping rule | With the last round | Every cell | Ratio |
|---|---|---|---|---|---|
| 128 | 20,000 | 53, 40, 38 | 52, 40, 39 | 63, 46, 45 | 1.2 |
| | 100,000 | 151, 124, 109 | 169, 103, 108 | 289, 181, 224 | 1.5 to 2.1 |
| | 400,000 | 431, 289, 286 | 451, 310, 358 | 989, 726, 847 | 2.3 to 3.0 |
| 768 | 20,000 | 79, 58, 64 | 80, 62, 65 | 95, 71, 73 | 1.1 to 1.2 |
| | 100,000 | 202, 158, 149 | 193, 168, 175 | 302, 276, 266 | 1.5 to 1.8 |
| | 400,000 | 993, 531, 542 | 1,177, 562, 660 | 3,094, 1,129, 1,155 | 2.1 to 3.1 |

A full scan costs 1.8 to 3.2 ns per row at 128 dimensions and 2.7 to 4.8 at 768, except for one run with 7.7. Its p99 is about twice its mean.
The lowest mean recall of these runs was 0.9935 with the stopping rule, and 0.9990 with every cell.

## Open

- A default table of 400,000 rows builds a graph once its queries repay it, which these runs exclude.
- A search beside a graph still has the last round, which doubled its CPU at 1 M rows in one run (journal 1870).
- Euclidean norms from 1e-15 to 1e12 rise from 0.81 to 0.93 at k = 1. No cell is skipped, so the remaining misses come from the estimates or their bounds.
