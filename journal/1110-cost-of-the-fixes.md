# 1110: The cost of the fixes up to a5e226e

Journal 688's benchmark was repeated with a5e226e against b991dfa, alternately, on an otherwise idle 32-core virtual machine
with 8 MiB of lockable memory. Each run is `search`, `ingest` and `restart` with `--rows 200000 --phase-s 3`. There was no
warm-up run, none was discarded, and all are valid. **a5e226e lacks the recall fixes of journals 1080 and 1081** (e478636).

| | b991dfa | a5e226e | Change of the median |
|---|---|---|---|
| CPU per query, µs | 142, 133, 152 | 153, 144, 166 | +8% |
| Bulk load of `ingest`, rows/s | 30,011, 37,822, 28,366 | 26,388, 28,982, 28,163 | -6% |
| Bulk load of `search`, rows/s | 28,477, 28,787, 29,188 | 26,480, 27,067, 23,328 | -8% |
| Bulk load of `restart`, rows/s | 30,184, 30,775, 29,961 | 26,157, 28,542, 25,685 | -13% |
| Median latency of an upsert, ms | 7.0, 6.6, 7.4 | 7.7, 7.7, 8.2 | +10% |
| Acknowledged upserts/s | 26,193, 27,691, 24,897 | 23,942, 23,296, 22,336 | -11% |
| Indexed upserts/s | 11,552, 13,179, 10,707 | 7,036, 6,523, 6,805 | -41% |
| Time to serve, warm, ms | 121, 84, 94 | 103, 117, 111 | +18% |
| Time to serve, cold, ms | 143, 156, 127 | 138, 173, 181 | +21% |
| Time to full speed, warm, s | 0.63, 0.54, 0.55 | 1.17, 1.60, 4.66 | +189% |
| Lowest recall of a group | 0.988, 0.987, 0.985 | 0.985, 0.985, 0.989 | |
| Wait for the host's CPUs, s | 0.4, 0.4, 1.2 | 1.0, 0.9, 0.6 | |

The cost was not attributed to single fixes. The later time to full speed is unexplained; journal 688 did not record that figure.

## Readiness

Since 14e51f4, `/readyz` waits until a restored replica is in memory (journal 931). Each run therefore ended with a second
`restart`, whose `RAFTVEC_BINARY` was a wrapper script. It polled `/readyz?full=true` with `curl`, with pauses of 10 ms and
on the node's cores, from the start of the process.

| | b991dfa | a5e226e |
|---|---|---|
| Time to readiness, warm, ms | 117, 80, 93 | 175, 166, 153 |
| Time to readiness, cold, ms | 168, 189, 183 | 459, 465, 448 |
| Time to serve, warm, ms | 108, 83, 95 | 124, 108, 125 |
| Time to serve, cold, ms | 163, 181, 183 | 159, 194, 150 |
| Time to full speed, warm, s | 0.62, 0.54, 0.61 | 4.41, 4.55, 4.42 |
| Bulk load, rows/s | 29,590, 31,044, 32,100 | 25,991, 24,516, 24,541 |

Readiness of a larger replica was not measured.

The published restart figures measure serving, so 14e51f4 does not change what they mean. `restart`, `empty-disk`, `backlog`
and `churn` wait for the replica's status and an answered query, and `rack` and `scale` for its status. `rack` and `scale`
also wait for `/readyz`, but take no time to serve from it. None of these figures was measured again at its size.
