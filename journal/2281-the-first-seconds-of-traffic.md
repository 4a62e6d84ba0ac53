# 2281: The first seconds of traffic

**Problem.** On 144 machines, the first 2 s of traffic failed 188 queries, and the p99 stayed over 70 ms for 25 s ([2101](2101-second-run-on-144-machines.md)).
**The slow start is reproduced on a table with a graph, and points to its audits. This entry changes nothing.**

The machine and the instruments are those of [2280](2280-the-returned-node.md). Each row is one run.

| Step from no queries | Result |
|---|---|
| 8,000 queries/s on that entry's cluster, whose tables are small | On the node examined, the longest wait for a thread was 30 ms in the first 250 ms, and at most 7 ms afterwards. Nothing was refused. New connections and unknown query classes cost no more than that. |
| 500 queries/s after 24 s of idleness, on three nodes of two cores: `scale --shards 1 --rows 1000000 --tenants 2` | On the node examined, no job waited over 5 ms, so waking a group is harmless. But the CPU time falls for 15 s, as below. |
| 1,200 queries/s on the same | Refusals from the second 250 ms on, and no recovery in 30 s. Single jobs took over 100 ms. The machine itself stalled during this run, so it proves little. |

| Seconds since the step, at 500 queries/s | 1 | 2 | 4 | 10 | 16 | 19 |
|---|---|---|---|---|---|---|
| Query and socket threads of the mean node, % of a core | 58 | 49 | 43 | 39 | 37 | 35 |

The first second thus costs two thirds more than the steady state. The difference, 23% of a core, fits the third of a core that the audits of new classes may take, and a profile about 10 s after the step has the scan
of cells at its top. I did not switch audits off to confirm that, and unpacked sketches may explain a part. Index threads took 6% for a second.

Cold original vectors were not reproduced, since these nodes had the memory for all. Neither were the 950 ms of the first second.
