# 1802: What independent tests found in the cells, hybrid search and the new admission

Testers who had written none of the code read each change, and ran real processes. The builders' own suites, the recall suite included, had passed.

| Subject | What held | Finds | Entry |
|---|---|---|---|
| Sparse vectors and fusion | About 4,500 random query trees equalled brute force through moves, kills, empty disks and restores. 3,186 queries beside writes had consistent statistics. | A delete aborted full nodes. `exact` did not reach prefetches. A grouped rescoring stopped early. Large payloads failed small queries. An export could not be imported. | 1780 |
| Cells | 495 steps of writes, moves, purges, kills and upgrades; 18,710 queries under churn and file damage | Recall of 0.45 and 0.54. A graph aborted a full node. A purge stalled. A deleted vector stayed in a file. Deletes freed no memory. | 1801, 1870 |
| Quiescence, admission and transfers | 126 faults, 72,917 acknowledged writes and 399 moves without a violation | `cluster recover` missed replicas. A dead voter refused writes. Idle connections and an empty return aborted nodes. | 1680, 1860, 1880 |
| Edits that keep their vectors | 373 steps with graphs, backups, moves and upgrades | Two aborts from parsing payloads, and a misspelled embedded field that matched every payload | 1890 |

Seven of these were aborts at the memory limit, and none was found by random faults. Each came from the question "what does this allocate, and who has
reserved it?". Three were older than the change under test. That question should be asked of every new background job and every parser before a tester does.

Both recall failures are rows whose scores their cell's statistics do not predict. The suite's 23 kinds of data all drew a cell's rows from one distribution.

## The earlier known bugs

The reproduction scripts of wrong-6 to wrong-9, crash-2 and outage-1 to outage-3 pass. Those of wrong-1, wrong-4 and wrong-11 assume what their fixes removed, so a tester
replaced them, and the replacements pass with and without their controls:

| Bug | Replacement | On 0.3.0 |
|---|---|---|
| wrong-1, seven scripts | A quarantined tenant is exported and released by the runbook before the original check. | The two with changed steps fail. |
| wrong-4, two scripts | If the unsafe growth is refused, the node restarts with all join addresses. The old disk and the checks are the same. | Both fail. |
| wrong-11 | A full-stop upgrade from a real 0.2.0, with the header in either attempt | Fails |

## Not explained

- One round with 240 shards stalled writes for 90 s while the machine's cores were saturated. Another cluster stalled at the same time, and it did not recur.
- One query with a timeout of 1 s got 408 after a restart of all nodes, also on saturated cores.
- No test in `raftvec-transfer` bounds a donor's query delay any more, since the throttle's tests went with it.
