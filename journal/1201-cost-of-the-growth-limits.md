# 1201: The cost of the fixes up to a17aab0

Journal 1200's benchmark was repeated with a17aab0, which adds the graph check and the growth limits (250bddf, f0b571a). No run was
discarded, and all are valid. **It lacks 764865c, 7a2ff40 and d762a93**, which change connections, `dot` indexes and a table's allocations.

| | b991dfa | a17aab0 | Change of the median |
|---|---|---|---|
| CPU per query, µs | 115, 137, 128 | 170, 167, 155 | +31% |
| Bulk load of `ingest`, rows/s | 34,470, 27,774, 32,994 | 18,419, 19,407, 15,130 | -44% |
| Bulk load of `search`, rows/s | 32,465, 31,119, 32,674 | 17,301, 18,258, 19,116 | -44% |
| Bulk load of `restart`, rows/s | 34,272, 32,922, 35,612 | 18,807, 20,674, 18,502 | -45% |
| Median latency of an upsert, ms | 7.8, 7.1, 6.2 | 8.7, 7.7, 7.5 | +9% |
| Acknowledged upserts/s | 23,570, 25,634, 29,433 | 20,523, 23,584, 24,787 | -8% |
| Indexed upserts/s | 10,146, 11,717, 14,016 | 19,251, 5,293, 4,435 | -55% |
| Time to serve, warm, ms | 88, 96, 103 | 90, 105, 116 | +9% |
| Time to serve, cold, ms | 163, 168, 142 | 156, 147, 192 | -4% |
| Time to full speed, warm, s | 1.01, 1.07, 0.72 | 4.33, 2.56, 3.59 | +256% |
| Time to full speed, cold, s | 1.19, 0.88, 1.52 | 0.77, 0.56, 1.72 | -35% |
| The deployment's mix, fresh, µs of CPU | 127, 149, 117 | 116, 108, 184 | -9% |
| The same, settled | 203, 280, 196 | 203, 149, 143 | -27% |
| Lowest recall of the mix | 0.977, 0.980, 0.974 | 0.981, 0.980, 0.981 | |
| Wait for the host's CPUs, s | 0.3, 1.2, 1.1 | 1.1, 2.0, 61 | |

CPU per query was 4% above b991dfa at 0a0738e, where one run also took 170 µs. The rest of the increase was not attributed to a fix.

The run with 19,251 indexed upserts/s had the fewest upserts, about 62,000. That agrees with journal 1200: too few to make
the calibration overdue, so the figure does not wait for one. It would also explain the high rate in journal 688's first run.
