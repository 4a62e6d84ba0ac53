# 126: When a calibration runs, and on how many threads

## Problems

1. About one recovery in eight took 13 to 43 s to reach full speed (journal 110).
2. Queries during or just after a bulk load had not been measured since journal 109.
3. `ingest` ended with a serial phase.

## Method

A temporary patch logged, each second, the CPU time of every maintenance job and thread pool. Another
made the benchmark send 500 queries/s during or after its load, or delete a node's index files.

Three nodes and the load generator shared an 8-core AMD EPYC (Zen 5) virtual machine, with 3,000,000 x
128-d and seed 31. **Each figure is from one run, and the runs did not alternate.** The host slowed down
meanwhile: one old binary linked the same rows in 199 CPU-s per node at first, and in 253 an hour later.
*Old* is 1fdc312. The new builds also have the costlier calibration of journal 114 and, unless stated,
the cheaper scans of journal 116, so no gain below belongs to this entry alone.

## What the traces showed

- **Sweeps were the wrong suspect.** A paced one takes 0.05 to 0.1 cores, also after a restart.
- A calibration took 22 CPU-s, and now about 33. Two thirds are the scan for the probes' nearest rows,
  mostly in the dense kernel. At 4,000 writes/s one is due every 234 s, which matches one recovery in eight.
- A replica loses a calibration's progress when it is killed. If the result was overdue when it returned,
  it started again at full speed.
- During a load, the one calibrating thread got a quarter of a core. The first calibration began at
  360,000 nodes and ended at 1,940,000, so it was never usable. The last 30 s of 129 ran on one thread.

## Bulk loads

The scan and the searches of a set of probes are now tasks for all index threads. The result does not
depend on their number.

| Design | Measurements, CPU-s per node | Until indexed, s | Queries | p99, ms |
|---|---|---|---|---|
| Old, on the faster host | 44 | 129 | None | |
| Old | | Half of the rows after 220 | During | Overloaded; stopped |
| Old | | Not 110 s after the last write | After | Overloaded; stopped |
| Parallel full calibrations at each doubling, without sketches | 94 | 178 | After | 64 |
| Provisional ones, with reachability checks between the tasks | 84 | 209 | During | 65 |
| **Provisional ones** | 58 | 148 | After | 10 |
| The same | 51 | 140 | None | |

No query failed with a new build. In the overloaded runs, the calibration got under a tenth of a core.

- **Full calibrations at each doubling were a wrong guess.** I had assumed a cost in proportion to the
  rows, but one at 340,000 rows takes 13 CPU-s. Queries were also slow just before each doubling.
- **A provisional calibration** has a fifth of the probes and omits k = 1,000. It repeats at each growth by
  half. A full one follows the load, so a loaded graph also no longer starts with an aged calibration.
- **The reachability check held the lock from which tasks are taken.** The last calibration ran on 0.4
  cores for 7 s because of it. The check now waits while there are tasks.

The cores are now busy until the end, but the CPU time did not fall. On shared cores, where the serial
phase idled only five of eight, these runs establish no gain for `ingest`. With four cores for each node, the
time after the last write had been 27 s of 107; that was not measured again. With 188 tenants a load took 84 s, a fifth of it in calibrations.

The p99 of 65 ms during a load is with 24 index threads on the 8 cores, and 190,000 unlinked rows to scan.

## Recoveries

A repeated calibration is now paced from its own start, whatever the age of the previous one. Under writes
it gets a tenth of a core, which the tenants share in turns. The old pacer went by one tenant's queries,
which are too rare among 188.

My first version ended the pacing after 10% of the graph had changed. **A cold restart then took 57 s:**
its first sweep counted 332,000 dead slots as changes at once. Appended rows now decide.

| Time to serve and to full speed, s | `backlog` | Warm | Cold | `empty-disk` |
|---|---|---|---|---|
| Old, with no calibration due | 1.4, 2.2 | 0.3, 1.6 | 1.7, **5.8** | 3.3, 5.8 |
| First version; one is due in the cold restart | 2.0, 4.4 | 0.5, 2.6 | 2.2, **56.7** | 3.1, 4.7 |
| Final, likewise | 1.7, 2.9 | 0.6, 2.9 | 2.0, 4.4 | |
| First version, 188 tenants | 2.2, 4.5 | 0.6, 3.5 | 2.5, 6.0 | 3.9, 6.5 |

`compare 'backlog --operations 760000' restart` makes the calibration due. The 5.8 s included a
reachability check that counted all in-degrees at once. That is now paced too.

**The work is postponed, not removed.** At 4,000 writes/s the pacing ends after 47 s, and the rest takes
one background thread, as it does on a replica that never stopped. Spreading all of it would take a whole
cycle. By the formula for aged margins, they would then be at least 15% wider on average, so I did not build it.
Saving the progress would need a format for the probes' results.

## Lost index files

A follower without its index files fetched about 1 GB from a peer before it served. That took 9.1 and 8.9 s,
with a query p99 of 9 and 6 ms. It first encodes all its rows, which is wasted, and is slower than an empty disk.

I then killed all three nodes of a 2,000,000-row shard under the usual load, and deleted every index file.
Queries failed for about 6 s. Their p99 was then 70 to 126 ms for 110 s, and the shard was indexed after 181 s.
No answer was wrong. About a tenth of the write batches failed, which is more than the outage explains.
The write throttle probably refused them; I did not check.

## Open

- A restart repeats an interrupted sweep and counts its slots as changes again, which ages the calibration.
- A replica whose calibration is older than a whole graph's worth of changes calibrates on all threads at once.
