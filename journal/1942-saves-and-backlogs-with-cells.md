# 1942: Saves and backlogs with cells

Two of the three target failure scenarios had not been measured since cells replaced most graphs. These are single runs of one shard with 1,000,000 x 128-d in 188 tenants, under 500 queries/s and 4,000 writes/s.
Three nodes and the load generator shared five cores of a busy 32-core virtual machine. Both runs are valid, so nothing was changed.

| Scenario | Result |
|---|---|
| `snapshot --steady-phases 3 --phase-s 8` | 21 saves of 0.24 s on average and 0.75 at most. The p99 ratios are 0.99 for queries and 0.98 for writes, and write amplification is 6.3. |
| `backlog --operations 4000000 --phase-s 6` | The replica fetched a snapshot of 906 MB and served after 1.7 s, with a query p99 of 27 ms. |

**The backlog is a tenth of the target's,** because writing 40 M operations would have taken 15 minutes. The leader had already trimmed its log, so a longer one should cost the same transfer. That was not checked.
