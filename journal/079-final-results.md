# 079: Recovery, search and ingest results

`docs/benchmarks.md` has the summary, and defines machines A to C. The build is `eb0c696` and the seed
is 31, unless a heading says otherwise. `3661f71` adds two recall fixes (052) and a liveness fix (015).
Search with one tenant was repeated on it, and its cost did not change beyond the noise.

## What was met, and what was not

| Target | Outcome | Attempts and causes |
|---|---|---|
| Warm `restart`, 10x | Met in five of six pairs. The other fetched a snapshot. | 033, 041 |
| `empty-disk`, 15x or 1.3x of the disk's limit | 15x in three of six pairs. The disk's rate varied too much to show the 1.3x; the download alone matches plain synced writes. | 044, 045 |
| `backlog`, 50x, and 40 M within 1.5x of `empty-disk` | Met under load. | 044, 053 |
| Replay at 1 M operations/s | Missed: 580,000 to 780,000. | 040 |
| Full speed within 5 s or 3x | Met under load, except in some cold restarts. Several idle runs miss it. | 041, 053 |
| `snapshot` p99 within 1.25x | Missed with one tenant, although p99 during saves is about half of `baseline`'s. | 043, 077 |
| `failover` | Ten of twelve runs are valid, and eight resume writes within 100 ms. | 047, 061 |
| `search`, 10x | Met. | 048 to 051, 058 to 060 |
| `search --tenants 188`, 15x | Missed: 8 to 10x. | Below |
| `ingest`, 5x and 10x | Met for the bulk load with one tenant. Single upserts are at 7.5 to 11x. | 054, 060 |
| `churn`, 1.3x | At the limit, and time to serve is above it. | 055 |
| Memory, 1.7x | Missed. | 042, 078 |

Qdrant's search took 1,210 to 1,690 µs here, twice the 750 to 790 µs of earlier research. Machine A was
busy for both systems, but they need not slow down equally. Against the earlier figure, the ratio would
be about 9.

## Search with 188 tenants

One profile at 1.5 M rows with two cores for each node has no dominant function. Index threads took a
fifth of the servers' cores in the first run on a fresh collection, probably for calibration. The next
run, with 768 queries in flight instead of 192, cost 70 µs instead of 98. On machine A the first run is
the slowest too. The servers are not saturated there, so batches are small. Not yet tried: more cores for
the load generator, cheaper calibration of small tenants, and fewer allocations for each hit.

## Other findings

- **Payload indexes after a restart.** With `--payloads` and one tenant, three of six recovery runs on
  machine C were invalid, with a query p99 of 171 to 667 ms. The indexes are not saved (064), which is
  the likely cause.
- **Duplicates.** As replacements filled the text collection with copies of 10,000 vectors, a query went
  from 129 to 1,600 µs. Recall held.
- **Low load is expensive.** At 20,000 queries/s a query costs about 250 µs, against 90 at saturation.
- **Failover was run twice.** The first three runs of each kind had one invalid run each, so three more
  were run. All twelve are listed.
- An earlier 40 M backlog, at `0144193`, was valid and served after 5.4 s.

## Fault tests

| Build | Seeded faults on processes | Simulation seeds | Other |
|---|---|---|---|
| `eb0c696` | 1,200, no violation | 30,000; one without a leader (015) | Ten power losses, a wiped disk and a partition on five machines with TLS: no violation |
| `3661f71` | 1,600, no violation | 50,000, no violation | The audit (076) |

## Runs

Rows are in the order of execution. A recovery's figures are the time to serve and to full speed in
seconds, the GB transferred, and query p99 in ms; a `restart` has those for warm and then for cold.
Qdrant does not report transferred bytes.

### A, one tenant

| System | Scenario | Figures | Lowest recall | Failed conditions |
|---|---|---|---|---|
| raftvec | restart | 0.26, 1.4, 0.0, 3; 1.33, 3.9, 0.0, 6 | 0.961 |  |
| Qdrant | restart | 7.09, 7.1, 0.0, 1326; 23.01, 23.0, 0.0, 9195 | 0.961 | query_p99 |
| raftvec | empty-disk | 1.79, 2.4, 2.8, 3 | 0.960 |  |
| Qdrant | empty-disk | 33.77, 33.8, 0.0, 2147 | 0.961 | history, query_p99 |
| raftvec | restart | 0.85, 1.1, 1.0, 2; 1.74, 4.4, 0.0, 6 | 0.966 |  |
| Qdrant | restart | 7.87, 7.9, 0.0, 1772; 12.06, 12.1, 0.0, 3978 | 0.966 | query_p99 |
| raftvec | empty-disk | 3.18, 5.0, 3.0, 4 | 0.965 |  |
| Qdrant | empty-disk | 28.81, 28.8, 0.0, 1936 | 0.965 | history, query_p99 |
| raftvec | restart | 0.51, 2.0, 0.0, 3; 1.20, 3.2, 0.0, 2 | 0.969 |  |
| Qdrant | restart | 6.28, 6.3, 0.0, 566; 12.02, 12.0, 0.0, 3739 | 0.958 | query_p99 |
| raftvec | empty-disk | 3.55, 5.1, 3.1, 5 | 0.967 |  |
| Qdrant | empty-disk | 32.04, 32.0, 0.0, 3239 | 0.965 | history, query_p99 |

### A, 188 tenants

| System | Scenario | Figures | Lowest recall | Failed conditions |
|---|---|---|---|---|
| raftvec | search | 99 µs, 6.7 busy cores | 0.975 |  |
| Qdrant | search | 749 µs, 10.9 busy cores | 0.980 |  |
| raftvec | search with writes | 98 µs, 8.3 busy cores | 0.971 |  |
| Qdrant | search with writes | 2015 µs, 10.5 busy cores | 0.978 |  |
| raftvec | restart | 0.97, 2.8, 0.0, 4; 1.83, 5.0, 0.0, 5 | 0.971 |  |
| Qdrant | restart | 10.53, 10.5, 0.0, 33; 30.77, 30.8, 0.0, 55 | 0.980 | query_p99 |
| raftvec | empty-disk | 2.20, 5.0, 2.8, 4 | 0.967 |  |
| Qdrant | empty-disk | 55.62, 55.6, 0.0, 60 | 0.981 | history, query_p99 |
| raftvec | search | 61 µs, 8.8 busy cores | 0.963 |  |
| Qdrant | search | 642 µs, 11.3 busy cores | 0.979 |  |
| raftvec | search with writes | 72 µs, 8.5 busy cores | 0.971 |  |
| Qdrant | search with writes | 1727 µs, 10.5 busy cores | 0.974 |  |
| raftvec | restart | 0.82, 2.9, 0.0, 3; 1.76, 3.3, 0.0, 4 | 0.967 |  |
| Qdrant | restart | 10.72, 10.7, 0.0, 21; 23.12, 23.1, 0.0, 35 | 0.976 |  |
| raftvec | empty-disk | 4.97, 6.7, 3.0, 8 | 0.970 |  |
| Qdrant | empty-disk | 56.79, 56.8, 0.0, 42 | 0.973 | history |
| raftvec | search | 61 µs, 8.0 busy cores | 0.970 |  |
| Qdrant | search | 631 µs, 11.2 busy cores | 0.982 |  |
| raftvec | search with writes | 114 µs, 7.5 busy cores | 0.972 |  |
| Qdrant | search with writes | 1577 µs, 10.7 busy cores | 0.984 |  |
| raftvec | restart | 0.40, 4.2, 0.0, 6; 3.32, 6.7, 0.0, 4 | 0.970 |  |
| Qdrant | restart | 8.64, 8.6, 0.0, 33; 24.80, 24.8, 0.0, 32 | 0.977 |  |
| raftvec | empty-disk | 2.50, 5.5, 3.2, 4 | 0.971 |  |
| Qdrant | empty-disk | 49.49, 49.5, 0.0, 313 | 0.976 | history, query_p99 |

### A, search with one tenant

| System | Scenario | Figures | Lowest recall | Failed conditions |
|---|---|---|---|---|
| raftvec | search | 83 µs, 10.5 busy cores | 0.968 |  |
| Qdrant | search | 1412 µs, 11.7 busy cores | 0.967 |  |
| raftvec | search with writes | 100 µs, 10.4 busy cores | 0.971 |  |
| Qdrant | search with writes | 4134 µs, 10.0 busy cores | 0.963 |  |
| raftvec | search | 88 µs, 10.4 busy cores | 0.971 |  |
| Qdrant | search | 1693 µs, 11.4 busy cores | 0.966 |  |
| raftvec | search with writes | 125 µs, 10.3 busy cores | 0.966 |  |
| Qdrant | search with writes | 5229 µs, 9.6 busy cores | 0.962 |  |
| raftvec | search | 94 µs, 10.5 busy cores | 0.971 |  |
| Qdrant | search | 1626 µs, 11.4 busy cores | 0.966 |  |
| raftvec | search with writes | 122 µs, 10.5 busy cores | 0.964 |  |
| Qdrant | search with writes | 5513 µs, 9.7 busy cores | 0.968 |  |

### A, search at `3661f71`

| System | Scenario | Figures | Lowest recall | Failed conditions |
|---|---|---|---|---|
| raftvec | search | 96 µs, 10.1 busy cores | 0.973 |  |
| Qdrant | search | 1359 µs, 11.7 busy cores | 0.969 |  |
| raftvec | search | 85 µs, 10.2 busy cores | 0.973 |  |
| Qdrant | search | 1363 µs, 11.6 busy cores | 0.967 |  |
| raftvec | search | 91 µs, 10.1 busy cores | 0.967 |  |
| Qdrant | search | 1212 µs, 11.0 busy cores | 0.964 |  |

### A, failover with one tenant, two clusters

| System | Scenario | Figures | Lowest recall | Failed conditions |
|---|---|---|---|---|
| raftvec | failover | 48787 queries/s, resume 96 and 661 ms, p99 10, 39, 17 ms | 0.967 |  |
| raftvec | failover | 54862 queries/s, resume 88 and 631 ms, p99 7, 16, 19 ms | 0.965 |  |
| raftvec | failover | 64137 queries/s, resume 72 and 635 ms, p99 4, 54, 24 ms | 0.968 | query_p99 |
| raftvec | failover | 51212 queries/s, resume 76 and 643 ms, p99 6, 18, 18 ms | 0.970 |  |
| raftvec | failover | 48406 queries/s, resume 104 and 673 ms, p99 12, 17, 17 ms | 0.967 |  |
| raftvec | failover | 46733 queries/s, resume 98 and 639 ms, p99 5, 19, 17 ms | 0.967 |  |

### A, failover with 188 tenants; the last three at `3661f71`

| System | Scenario | Figures | Lowest recall | Failed conditions |
|---|---|---|---|---|
| raftvec | failover | 56948 queries/s, resume 112 and 874 ms, p99 5, 21, 17 ms | 0.971 |  |
| raftvec | failover | 55734 queries/s, resume 102 and 641 ms, p99 10, 34, 210 ms | 0.971 | query_p99 |
| raftvec | failover | 36826 queries/s, resume 92 and 629 ms, p99 7, 14, 16 ms | 0.968 |  |
| raftvec | failover | 52600 queries/s, resume 233 and 654 ms, p99 4, 12, 17 ms | 0.972 |  |
| raftvec | failover | 54956 queries/s, resume 78 and 635 ms, p99 4, 8, 17 ms | 0.970 |  |
| raftvec | failover | 65514 queries/s, resume 95 and 648 ms, p99 6, 17, 28 ms | 0.971 |  |

### A, 3,100,000 x 768-d at `0144193`

| System | Scenario | Figures | Lowest recall | Failed conditions |
|---|---|---|---|---|
| raftvec | restart | 0.58, 2.9, 0.0, 9; 8.01, 29.5, 0.0, 15 | 0.975 |  |
| raftvec | empty-disk | 13.09, 19.3, 14.0, 19 | 0.977 |  |
| raftvec | snapshot | p99 ratios 1.96 and 2.30, amplification 4.7, save 1.1 s | 0.976 |  |

### C, backlog with one tenant

| System | Scenario | Figures | Lowest recall | Failed conditions |
|---|---|---|---|---|
| raftvec | backlog | 1.97, 3.2, 1.5, 11 | 0.971 |  |
| Qdrant | backlog | | | did not serve within 300 s |
| raftvec | backlog | 1.15, 1.8, 1.5, 5 | 0.964 |  |
| Qdrant | backlog | | | did not serve within 300 s |
| raftvec | backlog | 1.42, 2.3, 1.5, 6 | 0.969 |  |
| Qdrant | backlog | | | did not serve within 300 s |

### C, backlog with 188 tenants

| System | Scenario | Figures | Lowest recall | Failed conditions |
|---|---|---|---|---|
| raftvec | backlog | 2.44, 5.2, 1.5, 12 | 0.975 |  |
| Qdrant | backlog | 177.19, 190.2, 0.0, 453 | 0.911 | history, query_p99, recall |
| raftvec | backlog | 2.50, 5.1, 1.5, 10 | 0.974 |  |
| Qdrant | backlog | 205.82, 211.1, 0.0, 1733 | 0.873 | history, query_p99, recall |
| raftvec | backlog | 1.62, 2.5, 1.5, 7 | 0.975 |  |
| Qdrant | backlog | 164.44, 169.7, 0.0, 201 | 0.746 | history, query_p99, recall |

### C, the 40 M backlog

| System | Scenario | Figures | Lowest recall | Failed conditions |
|---|---|---|---|---|
| raftvec | backlog | 5.02, 6.7, 3.6, 12 | 0.978 |  |
| raftvec | empty-disk | 3.75, 5.9, 3.6, 13 | 0.967 |  |

### C, idle

| System | Scenario | Figures | Lowest recall | Failed conditions |
|---|---|---|---|---|
| raftvec | restart | 0.22, 4.1, 0.0, 4; 1.35, 6.2, 0.0, 5 | 0.965 |  |
| raftvec | empty-disk | 2.45, 3.0, 2.6, 8 | 0.968 |  |
| Qdrant | restart | 1.44, 1.4, 0.0, 9; 3.62, 3.6, 0.0, 6 | 0.955 |  |
| Qdrant | empty-disk | 34.85, 34.9, 0.0, 203 | 0.963 | query_p99 |
| raftvec | restart | 0.20, 4.0, 0.0, 3; 0.89, 4.5, 0.0, 3 | 0.970 |  |
| raftvec | empty-disk | 2.27, 7.0, 2.6, 9 | 0.970 |  |
| Qdrant | restart | 1.51, 1.5, 0.0, 6; 9.22, 9.2, 0.0, 6 | 0.954 |  |
| Qdrant | empty-disk | 27.28, 27.3, 0.0, 119 | 0.966 | query_p99 |
| raftvec | restart | 0.21, 4.4, 0.0, 4; 1.35, 6.5, 0.0, 6 | 0.967 |  |
| raftvec | empty-disk | 1.93, 2.4, 2.6, 6 | 0.967 |  |
| Qdrant | restart | 2.19, 2.2, 0.0, 6; 1.95, 2.0, 0.0, 5 | 0.956 |  |
| Qdrant | empty-disk | 30.85, 30.9, 0.0, 237 | 0.970 | query_p99 |
| raftvec | backlog | 1.19, 5.9, 1.5, 6 | 0.976 |  |
| Qdrant | backlog | 72.97, 73.0, 0.0, 121 | 0.959 | query_p99 |
| raftvec | backlog | 1.77, 8.0, 1.5, 11 | 0.980 |  |
| Qdrant | backlog | 85.34, 85.3, 0.0, 199 | 0.957 | query_p99 |
| raftvec | backlog | 1.24, 5.0, 1.5, 5 | 0.973 |  |
| Qdrant | backlog | 64.63, 64.6, 0.0, 124 | 0.959 | query_p99 |

### C, snapshot with one tenant

| System | Scenario | Figures | Lowest recall | Failed conditions |
|---|---|---|---|---|
| raftvec | snapshot | p99 ratios 2.13 and 1.72, amplification 5.3, save 0.4 s | 0.964 |  |
| Qdrant | snapshot | | | timeout while its rows were read back |
| `baseline` | snapshot | p99 ratios 1.18 and 1.31, amplification 7.1, save 4.8 s | 0.977 |  |
| raftvec | snapshot | p99 ratios 1.93 and 1.52, amplification 5.4, save 0.4 s | 0.962 |  |
| Qdrant | snapshot | p99 ratios 1.73 and 1.00, amplification 17.5, save 72.8 s | 0.969 |  |
| `baseline` | snapshot | p99 ratios 1.39 and 1.42, amplification 8.2, save 5.0 s | 0.974 |  |
| raftvec | snapshot | p99 ratios 1.73 and 1.78, amplification 5.5, save 0.4 s | 0.969 |  |
| Qdrant | snapshot | p99 ratios 1.26 and 1.00, amplification 17.1, save 89.6 s | 0.973 |  |
| `baseline` | snapshot | p99 ratios 1.72 and 1.79, amplification 11.3, save 5.8 s | 0.973 |  |

### C, snapshot with 188 tenants

| System | Scenario | Figures | Lowest recall | Failed conditions |
|---|---|---|---|---|
| raftvec | snapshot | p99 ratios 1.13 and 1.14, amplification 6.8, save 0.5 s | 0.972 |  |
| Qdrant | snapshot | p99 ratios 1.51 and 3.48, amplification 18.3, save 33.8 s | 0.945 | recall |
| `baseline` | snapshot | p99 ratios 0.97 and 2.40, amplification 5.6, save 1.9 s | 0.987 |  |
| raftvec | snapshot | p99 ratios 1.08 and 1.03, amplification 6.9, save 0.7 s | 0.971 |  |
| Qdrant | snapshot | p99 ratios 1.81 and 2.83, amplification 18.6, save 45.1 s | 0.933 | recall |
| `baseline` | snapshot | p99 ratios 1.00 and 1.85, amplification 8.8, save 2.8 s | 0.984 |  |
| raftvec | snapshot | p99 ratios 1.35 and 1.33, amplification 7.1, save 0.5 s | 0.970 |  |
| Qdrant | snapshot | p99 ratios 1.22 and 4.23, amplification 18.3, save 33.2 s | 0.948 | recall |
| `baseline` | snapshot | p99 ratios 0.92 and 3.30, amplification 4.9, save 2.2 s | 0.985 |  |

### C, ingest with one tenant

| System | Scenario | Figures | Lowest recall | Failed conditions |
|---|---|---|---|---|
| Qdrant | ingest | indexed in 809 s, 1684 single upserts/s | 0.961 |  |
| raftvec | ingest | indexed in 134 s, 12653 single upserts/s | 0.976 |  |
| Qdrant | ingest | indexed in 831 s, 1449 single upserts/s | 0.968 |  |
| raftvec | ingest | indexed in 137 s, 12676 single upserts/s | 0.976 |  |
| Qdrant | ingest | indexed in 856 s, 1039 single upserts/s | 0.963 |  |
| raftvec | ingest | indexed in 148 s, 10825 single upserts/s | 0.976 |  |

### C, ingest with 188 tenants

| System | Scenario | Figures | Lowest recall | Failed conditions |
|---|---|---|---|---|
| raftvec | ingest | indexed in 110 s, 12552 single upserts/s | 0.984 |  |
| Qdrant | ingest | indexed in 316 s, 1148 single upserts/s | 0.982 |  |
| raftvec | ingest | indexed in 103 s, 12103 single upserts/s | 0.982 |  |
| Qdrant | ingest | indexed in 471 s, 1238 single upserts/s | 0.982 |  |
| raftvec | ingest | indexed in 93 s, 10803 single upserts/s | 0.985 |  |
| Qdrant | ingest | indexed in 336 s, 1056 single upserts/s | 0.983 |  |

### C, 188 tenants against `baseline`

| System | Scenario | Figures | Lowest recall | Failed conditions |
|---|---|---|---|---|
| raftvec | search | 76 µs, 4.9 busy cores | 0.977 |  |
| raftvec | search with writes | 173 µs, 4.8 busy cores | 0.975 |  |
| raftvec | restart | 0.37, 1.4, 0.0, 5; 2.08, 6.0, 0.0, 9 | 0.977 |  |
| raftvec | empty-disk | 3.13, 4.9, 2.8, 10 | 0.969 |  |
| raftvec | backlog | 2.32, 3.4, 1.5, 9 | 0.974 |  |
| raftvec | ingest | indexed in 79 s, 11359 single upserts/s | 0.967 |  |
| `baseline` | search | 314 µs, 6.0 busy cores | 0.988 |  |
| `baseline` | search with writes | 343 µs, 5.6 busy cores | 0.986 |  |
| `baseline` | restart | 3.03, 3.5, 0.0, 9; 8.48, 17.2, 0.0, 11 | 0.985 |  |
| `baseline` | empty-disk | 9.13, 11.7, 2.6, 13 | 0.986 |  |
| `baseline` | backlog | 12.83, 30.3, 1.5, 13 | 0.985 |  |
| `baseline` | ingest | indexed in 107 s, 8799 single upserts/s | 0.984 |  |
| raftvec | search | 101 µs, 5.1 busy cores | 0.979 |  |
| raftvec | search with writes | 112 µs, 5.2 busy cores | 0.975 |  |
| raftvec | restart | 0.26, 1.0, 0.0, 5; 1.92, 4.7, 0.0, 9 | 0.977 |  |
| raftvec | empty-disk | 2.78, 3.6, 2.8, 7 | 0.969 |  |
| raftvec | backlog | 2.09, 3.0, 1.6, 6 | 0.977 |  |
| raftvec | ingest | indexed in 86 s, 13322 single upserts/s | 0.976 |  |
| `baseline` | search | 366 µs, 6.4 busy cores | 0.989 |  |
| `baseline` | search with writes | 345 µs, 5.7 busy cores | 0.993 |  |
| `baseline` | restart | 4.85, 8.2, 0.0, 11; 8.22, 14.4, 0.0, 11 | 0.991 |  |
| `baseline` | empty-disk | 8.48, 10.0, 2.7, 14 | 0.984 |  |
| `baseline` | backlog | 14.00, 29.2, 1.5, 17 | 0.986 |  |
| `baseline` | ingest | indexed in 95 s, 10378 single upserts/s | 0.985 |  |
| raftvec | search | 79 µs, 4.9 busy cores | 0.980 |  |
| raftvec | search with writes | 113 µs, 5.2 busy cores | 0.974 |  |
| raftvec | restart | 0.24, 1.1, 0.0, 4; 2.07, 4.4, 0.0, 8 | 0.973 |  |
| raftvec | empty-disk | 3.09, 5.2, 2.8, 9 | 0.972 |  |
| raftvec | backlog | 2.41, 3.3, 1.6, 8 | 0.968 |  |
| raftvec | ingest | indexed in 82 s, 11769 single upserts/s | 0.974 |  |
| `baseline` | search | 292 µs, 6.1 busy cores | 0.989 |  |
| `baseline` | search with writes | 361 µs, 5.6 busy cores | 0.990 |  |
| `baseline` | restart | 4.81, 5.8, 0.0, 11; 9.32, 20.1, 0.0, 12 | 0.986 |  |
| `baseline` | empty-disk | 9.45, 12.2, 2.7, 16 | 0.987 |  |
| `baseline` | backlog | 13.27, 34.7, 1.5, 17 | 0.989 |  |
| `baseline` | ingest | indexed in 99 s, 8282 single upserts/s | 0.981 |  |

### C, churn, on two machines

| System | Scenario | Figures | Lowest recall | Failed conditions |
|---|---|---|---|---|
| raftvec | churn | CPU 1.19, memory 1.30, serve 1.40, disk 1.23 | 0.962 |  |
| raftvec | churn | CPU 1.31, memory 1.32, serve 1.23, disk 1.29 | 0.963 |  |
| raftvec | churn | CPU 1.20, memory 1.23, serve 1.70, disk 1.25 | 0.961 |  |

### C, one ageing collection at `3661f71`, seed 32

| System | Scenario | Figures | Lowest recall | Failed conditions |
|---|---|---|---|---|
| raftvec | restart | 0.36, 1.3, 0.0, 7; 1.85, 3.5, 0.0, 11 | 0.971 |  |
| raftvec | empty-disk | 3.47, 4.6, 2.8, 16 | 0.970 |  |
| raftvec | backlog | 2.43, 4.4, 1.4, 13 | 0.966 |  |
| raftvec | restart | 1.05, 3.3, 0.0, 14; 1.76, 6.2, 0.0, 14 | 0.966 |  |
| raftvec | empty-disk | 3.21, 4.9, 3.2, 11 | 0.963 |  |
| raftvec | backlog | 2.62, 4.0, 2.1, 12 | 0.976 |  |
| raftvec | restart | 0.75, 2.2, 0.0, 12; 1.27, 3.4, 0.0, 6 | 0.965 |  |
| raftvec | empty-disk | 4.03, 5.5, 3.3, 14 | 0.973 |  |

### B, one tenant against `baseline`

The series reached its time limit before the third raftvec run. Every run is valid. The host delayed
the first raftvec run's cores by 107 s in all, and the others by under 8 s. We do not know why search and
the bulk load are slower here than on machine A; the bulk load shows no clear gain over `baseline`.

| System | Warm, cold, empty, backlog, s | Search: default, no tokens, with writes, µs | Load, s | Single upserts/s |
|---|---|---|---|---|
| `baseline` | 1.15, 2.07, 5.04, 12.23 | 578, 593, 769 | 192 | 13,396 |
| raftvec | 0.31, 1.06, 1.58, 1.01 | 112, 123, 198 | 205 | 21,094 |
| `baseline` | 1.01, 2.10, 3.09, 3.35 | 593, 632, 769 | 178 | 13,125 |
| raftvec | 0.33, 1.12, 1.75, 1.16 | 125, 131, 181 | 147 | 18,576 |
| `baseline` | 1.07, 2.63, 3.34, 3.98 | 581, 648, 783 | 185 | 11,697 |
