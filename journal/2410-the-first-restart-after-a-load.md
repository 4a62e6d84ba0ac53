# 2410: The first restart after a bulk load has an old snapshot

**Problem.** `restart --rows 3100000 --dimension 768 --payloads --cores-per-node 8 --query-rate 1500 --write-rate 500 --phase-s 5` had a query p99 of 101, 148 and 101 ms in its warm restart,
and 39 to 46 ms in the cold one that follows (6ccdb377, on an idle machine without permission to lock memory).

**One difference between the two is found and removed: the replicas did not save in 45 s of writes after the load, unless they restarted. Whether that was the cause of the p99 is not shown.**

## Method

`compare` with that scenario and 700,000 rows (33ebefbb), then 520,000 (with the change, without LTO): one load each. Three nodes and the load generator shared ten cores of a 32-core virtual machine at a load
of 60 to 350. During the load, a node got 0.3 to 1.6 cores. **The logs' order of events is the evidence, and the latencies compare nothing.**

## Cause

While a graph is built after the load, the group is idle and has no unlinked row in its cells. It therefore saves every 2 to 3 s, which an idle group may do despite the write budget ([032](032-restart-path.md)).
Those saves were still charged to it. The 62 to 81 saves at the load's last log index wrote 0.9 to 1.0 GB, and 500 writes/s repay about 10 MB/s. Until then, the recovery budget had no effect.

- **The first restart loaded a snapshot from before any query,** without audit classes or scan costs ([2161](2161-saved-audits.md)). On 6ccdb377, such a table scans in its queries to measure and to audit
  ([2220](2220-audits-in-the-background.md)). A restarted process has no excess and saved within 2 s of serving, so the second restart had them. This fits "only the first restart", whatever the page cache holds.
- **The last replica to finish its calibration did not save it.** The writes began before its next check, so it was no longer idle. A restart would have scanned until it had calibrated again.

## Decision

A save that covers no log forgets the earlier excess beyond the allowance. It is still charged itself, so the budget limits an idle group's saves as before, and later writes repay only one save.

| | Before | After |
|---|---|---|
| From the start of the writes to the end of a surviving node's first save, s | 48, 50: after the writes had ended | 4.3, 5.1 |
| The same for the node that is killed after 5 s | None | 2.6 |

The cost is that the nodes save during the first minutes after a load, as they do later. In the benchmark, the survivors now save during the restarts.

| Option | Why not |
|---|---|
| Do not charge an idle group's saves | Nothing would limit the saves while rows wait for their cells. |
| Count the graph's backlog as pending work, which stops those saves | Not built. A restart would lose up to the whole graph, and the final save would race with the writes too. |
| Let the benchmark wait, or send queries, before the first kill | It hides a restart that users can have. |

## The latencies

| Build; rows | May lock memory | Warm: time to serve, s; p99, ms | Cold |
|---|---|---|---|
| Before; 700,000, first run | Yes | 0.84; 46 | 2.10; 773 queries failed |
| Second run | No | 4.37; 692 | 3.11; 153 failed |
| After; 520,000, first run | No | 5.94; 6,587 failed | 7.27; 3,954 failed |
| Second run | No | 1.61; 641 | 2.34; 130 |

Compilers ran on the same cores, and the median latency was 4 to 540 ms. No answer was incorrect.

## The other suspects

| Suspect | Result |
|---|---|
| Pages that are cached but not mapped | Excluded by the code: a mapped file's every page is touched before its use, and a replica is cold until its vectors and index are loaded. |
| Payload indexes being rebuilt | Filters and payloads had under 6% of the samples in each half second of one profile, which began some seconds after the first restart. |
| Unlinked rows | 4,880 in the first warm restart, and 4,820 in the cold one. |
| Copying files without permission to lock memory | **Not excluded.** Both restarts copy, but the warm one copies faster while it serves. |
| Scans of unverified truncated beams | **Not excluded.** They remain in the query, and a snapshot of the first seconds has verified few classes. |

**Open.** The full-size command on an idle machine, with this change and the background audits.
