# 2281: The first seconds of traffic

**Problem.** On 144 machines, the first 2 s of traffic failed 188 queries, and the p99 stayed over 70 ms for 25 s ([2101](2101-second-run-on-144-machines.md)).
**The slow start is reproduced on a table with a graph, and is gone with audits in the background** ([2220](2220-audits-in-the-background.md)). This entry changes nothing.

The machine and the instruments are those of [2280](2280-the-returned-node.md). Each row is one run.

| Step from no queries | Result |
|---|---|
| 8,000 queries/s on that entry's cluster, whose tables are small | On the node examined, the longest wait for a thread was 30 ms in the first 250 ms, and at most 7 ms afterwards. Nothing was refused. New connections and unknown query classes cost no more than that. |
| 500 queries/s after 24 s of idleness, on three nodes of two cores: `scale --shards 1 --rows 1000000 --tenants 2` | On the node examined, no job waited over 5 ms, so waking a group is harmless. But the CPU time falls for 15 s, as below. |
| 1,200 queries/s on the same | Refusals from the second 250 ms on, and no recovery in 30 s. Single jobs took over 100 ms. The machine itself stalled during this run, and a second run had no refusal. |

CPU time of the mean node in % of a core, by the seconds since the step. The later build has the background audits, and the other changes of that time.

| Queries/s | Audits | Threads | 0–2 | 2–5 | 5–10 | 10–15 | 15–23 |
|---|---|---|---|---|---|---|---|
| 500 | In queries | Query and socket | **53** | 43 | 40 | 37 | 37 |
| | | Index | 2 | 1 | 1 | 1 | 1 |
| | In the background | Query and socket | **25** | 25 | 26 | 26 | 27 |
| | | Index | 19 | 13 | 10 | 9 | 9 |
| 1,200 | In queries | Query and socket | **83** | 69 | 62 | 60 | 61 |
| | | Index | 1 | 1 | 1 | 1 | 1 |
| | In the background | Query and socket | **53** | 53 | 53 | 55 | 54 |
| | | Index | 27 | 13 | 10 | 10 | 10 |

Queries cost about 40% more in the first 2 s, because the audits of new classes may take a third of a core. That excess has moved to the index threads, which yield to queries.
These nodes had time to spare, so no query failed in the four runs, and the latency does not show the gain.

Cold original vectors were not reproduced, since these nodes had the memory for all. Neither were the 950 ms of the first second.
