# 250: Fifth audit

Since 0.1.0 (b05425c) the rejoin rule, the placement, the write path, the storage and the backups have all
changed, and so have the tests that check them. This audit used its own clients and checker, in `audit/`, which
share no code with the product, and reviewed every change to an existing fault test.

It found no violation of a promise, and two weakened checks. Both have been repaired.

## Method

Five or six release nodes run on loopback, with a proxy. Twenty key ranges in ten tenants each have one
writer. It sends upserts, conditional inserts, and edits and deletes by id and by filter, to random nodes,
with an `Idempotency-Key` and client timeouts from 10 ms. It repeats an unknown write until it is
acknowledged and abandons a refused one, so each range has exactly one sequence of states. After a quarter of
its writes it repeats an earlier one. Eleven or twelve sessions read whole ranges, 40% of the time from one
node's own replicas. Meanwhile tenants move, split and merge, shards are added, and the numbers of voters and
read replicas change.

| Promise | Source | Check |
|---|---|---|
| Acknowledged writes survive, deleted items stay deleted, refused writes never apply | Requirements | Each key of each read equals an allowed state. Refused writes are in no state. |
| A retry applies once, also across moves and the upgrade | guarantees, resharding | The same, and the retry's `affected_count` equals the first. |
| A read without a token is linearizable | guarantees | No state before one that was acknowledged, or read by anyone, before its start |
| A token covers the session's writes and reads; staleness is bounded | Requirements, guarantees | No state before the token's write, the session's last read, or `max_staleness_ms` |
| Batches, and deletes and edits in steps, are atomic on a shard | limits | All keys of a tenant on one shard match one state. Counts of 36,000 items are those of a state. |
| One generation for each result; backfill attaches no stale vector | Requirements, guarantees | Each score identifies its generation and its upsert. A second collection migrates continuously while its tenants move. |
| Versions increase, and survive moves and restores | resharding | One version for each write of a key, greater than the earlier ones |
| A request for all tenants covers each once | resharding | The item count of the second collection is exact. |
| A backup is one instant after its start | guarantees | One time exists at which all restored ranges had their states. |
| A complete purge has left no bytes | purge | A random payload string is in no file of any node. |
| Unaided recovery, and `cluster recover` | rejoin | Within 60 s every small range acknowledges a new write. After each fault every node passes `/readyz?full=true`. |

The faults are kills and reboots of one to all nodes; pauses; an empty disk; an old disk while the nodes with
the newest writes are down; an old disk that contains a demotion that has ended; reboots beside a demoted
node; a demoted node that stands in for another; a power loss with a lost node; a failure after 14 idle
seconds; kills during a drain; and a limit of 128 MiB with payloads on disk. An upgrade from 0.1.0 takes one node
back to 0.1.0. Three of the four also damaged disks in the mixed cluster, and restored a disk of cluster version 1 at version 2.

### The checker can fail

With `--plant-violation` retries use new keys, so a real cluster applies them twice. A run of 10 s then had 450
violations of four checks. `audit.plant` changes one event of a valid history at a time. It detected all nine: a lost
item, a stale read, a repeated version, an ignored token, a revived item, a refused write that applied, a score of the
other generation, a partial bulk delete, and a backup of two instants.

## Runs

Three clusters at a time shared five cores of a heavily loaded machine, so the request rates were low. The Rust
code of f2f00f3 is that of 4459401.

| | 7fa5fca | f2f00f3 |
|---|---|---|
| Runs (seeds) | 9 (2 to 9, 11) | 9 (12 to 20) |
| Fault sequences | 138 | 178 |
| Rolling upgrades | 2 | 2 |
| Acknowledged writes | 43,815 | 92,923 |
| Of those, after an unknown outcome | 10,804 | 19,506 |
| Of those, deletes of 36,000 items | 29 | 40 |
| Refused writes | 170 | 803 |
| Acknowledged repetitions of earlier writes | 8,409 | 18,672 |
| Checked reads | 63,065 | 105,129 |
| Accepted move requests | 1,050 | 1,309 |
| Migrations | 100 | 225 |
| Restored backups | 28 | 36 |
| Checked purges | 6 | 8 |
| Slowest recovery, without seed 16 | 15 s | 21 s |
| Violations by the product | 0 | 0 |

The audit's own mistakes caused these reports and gaps:

- Seeds 5 to 7 passed a memory limit below the minimum, so ten starts exited with a usage error.
- Seeds 6 and 7 were stopped by hand before their final reads and restores: a request's timeout had absorbed
  the cancellation of a writer.
- In seed 16, a paused node of 0.1.0 died of SIGHUP when the shell that had started the run exited, and six waits
  for that node expired. A paused `sleep` dies in the same way. Nodes now get their own session. The
  run's answers were all correct, and seed 20 repeated the upgrade.

### Observations

- The purge status is one flag for the cluster, and every move or tenant deletion starts another purge. With a
  move every 1.2 s it was never complete in 120 s, in three runs, nor in a fourth with repeated tenant deletions.
  That agrees with [purge.md](../docs/guides/purge.md), but a busy cluster cannot confirm one tenant's purge. Without
  those, a purge under faults took 7 to 88 s.
- A backup tries each replica once, and fails within seconds during an outage of a majority. Each of the 13 such
  failures that were examined had no serving replica of the named shard.
- Deleting a collection can log `quarantined a snapshot file` for a file that the deletion has removed. Restoring a
  backup of a running move logs failed steps until the collection is visible. Neither changed an answer.

## Changes to existing tests

From b05425c to f2f00f3.

| Change | Verdict |
|---|---|
| Simulation (92c9c91): a third of the plans with three or more voters dropped 90% or all of their generated faults, and the test kept its 64 seeds | **Weakened.** Repaired by 97612f2: those seeds keep every fault, and the thinned plans have additional seeds. |
| The simulation and the model ran only the rule of cluster version 2, although every upgrade runs version 1 | **Weakened**, as part of the same change. Repaired with it: 12 seeds and two model scenarios use version 1. |
| 3c6da38 hides the panics that raft-engine's rewrite raises with `unwrap` from `NoCrash` | **Weakened.** It hid them whatever their cause, and nothing read the warning that replaced them. Repaired by 2826249: the warning fails the run unless that node had a corruption or a full disk. Such a node stays exempt for the rest of the run. |
| Simulation: the runner's loop is split, and a phase with lost nodes follows | As strict, with the same 30 s. The new draws change each seed's schedule, but not its faults. |
| Model: actions and invariants moved; a disk counts as repaired later in even sets; electability ignores lost nodes | As strict. No earlier scenario has lost nodes or atomic polls, and the later repair follows the documented barrier entry. |
| Cluster tests: `is_ready` became `is_recovered`, and the harness polls `/readyz?full=true` | As strict; that is the former predicate. |
| `power_loss.rs`: three tests use two racks; `bootstrap.rs` expects six catalog replicas | As strict. Two racks keep the catalog of three voters that those tests need. |
| `membership.rs`: an unpromoted member is a read replica instead of a learner | As strict |
| `health.rs`: a read replica need not vote | As strict for voters; read replicas must now serve too. `report.rs` is unchanged. |
| History checker: items are found by id on any shard of the answer | As strict. The version must still be the position at which its write applied on that shard. |
| History checker: vector updates and backfills assign versions, and a lost update breaks `Durability` instead of `Content` | As strict; it follows the new semantics, and adds a check of coverage. |
| Fault workload: `INVALID_ARGUMENT` ends the retries of a vector update on one shard | As strict. The write is then checked as refused. The 22 basic fault kinds and their seeds are unchanged. |
| `promises/generations.rs`: the empty name still answers after a rename | A documented change of behavior. It must return the renamed generation's item. |
| `failure_cases`, the other `promises` and `faults` tests | Only constructors changed. |
| Index: `busy_table_is_calibrated_again_after_fewer_changes` is deleted | Its mechanism is deleted too ([207](207-margins-under-churn.md)). No recall limit or seed changed. |
| Index: a missing graph file may load partly, instead of failing | A change of behavior, with new assertions on the recall and the lost rows |
| Store: `crashes.rs` takes the first seed that meets its preconditions | As strict; both preconditions remain. |

## Not covered

Network partitions, real power loss (a reboot here keeps the page cache), corrupt files and full disks; recall;
gRPC and TLS; several writers of one key; restores under faults; the planner's own moves; float16; retries older than
about eight minutes; and shards over 40,000 items. The vectors have at most four dimensions.
