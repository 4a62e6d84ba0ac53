# 015: Deterministic simulation

## Problem

Recovery bugs need several faults in a particular order. Tests on real processes try few orders and
cannot repeat a failure.

## Options

| Option | Assessment (not measured) |
|---|---|
| All nodes on one paused tokio runtime | A node cannot be paused, and killing it depends on its own shutdown code. |
| turmoil | One runtime per host, but our transport is a trait above TCP, and we need to pause a host. |
| One paused runtime per process, stepped by our own loop (chosen) | Dropping the runtime is `kill -9`, and skipping its ticks is a pause. |

A run has 15 simulated seconds of faults in 2 ms ticks, then up to 30 s to converge. Each seed picks
1, 2, 3 or 5 voters, a subset of 17 fault kinds, a fault rate and a request rate. The state machine is
the list of all entries, and every apply and restore is compared with one global list.

## Getting it right

- tokio randomizes even the wakeup order of a watch channel. Seeding that needs
  `--cfg tokio_unstable`, which `.cargo/config.toml` sets.
- The reproduction test still failed. Handler tasks sent their connection resets from destructors,
  and a runtime drops tasks in an order that depends on process-wide task ids. The network now resets
  them in request order.
- tokio's `UnhandledPanic::ShutdownRuntime` aborted the whole process from a destructor. A panic hook
  replaced it.
- Blocking work first ran inline, which made every snapshot atomic. It now takes 0, 2 or 20 ms on each
  side. 3,000 seeds found nothing new.
- A reference cycle leaked each killed process: 99 MB for 100 seeds, 27 MB after the fix.

## Bugs found

| Found by | Symptom | Cause | Fix |
|---|---|---|---|
| 2 of 3,000 seeds, and separately the catalog's random fault test | Two histories; acknowledged writes lost | A removed node deleted its log, was added again and confirmed its empty disk at once. In one seed a lagging member was elected with it. In the other it led alone, in a group whose first configuration named it as the only voter. | Entry 008 |
| 1 of 10,000 seeds | The group stopped for good | A deposed leader's obsolete voters equalled the next target, so `change_voters` succeeded without a log entry. A current voter's replica was then deleted. | `change_voters` ends with a ReadIndex. |

Before runs were reproducible, four other seeds failed: two divergences, a stale read and an
assertion in openraft. They fit the first bug, but could not be replayed to confirm it. None of these
symptoms has appeared in the 13,000 distinct seeds run since that fix.

## Result

`cargo run -p raftvec-simulation -- --first-seed 10000 --seed-count 10000`, the range that contains
the failing seed, shows no violation after both fixes. It took 51 CPU-minutes.

| Event | Count |
|---|---|
| Faults and operator actions, counted per targeted node | 1,103,013 |
| Disk damage injections | 43,789 |
| Crashes at a chosen storage operation | 30,037 |
| Membership changes | 16,337 |
| Snapshots saved, installed | 316,639, 16,278 |
| Writes acknowledged, refused, unknown | 2,979,838, 16,744,301, 1,636,786 |
| Reads answered | 11,642,921 |

Most refusals are writes sent to a follower. The crash sweep covers 319 storage operations in three
scripts (one voter, three voters, install), each with a kill, a power loss and a torn power loss.

| Deliberate bug | Caught as | Runs needed |
|---|---|---|
| Acknowledge before fsync | divergence | 58 |
| Trim before the snapshot is durable | liveness, in the one-voter sweep | 1 |
| Snapshot position too high, too low | apply order | 1 each |
| Serve before catch-up | stale read | 1 |

## Not simulated

The real shard state machine, raft-engine (entry 003 has its own sweep), several groups on one node,
the operator override, and more than one damaged disk at a time.

## A deadlock found by new seeds

Of 10,000 new seeds at `a27df52`, seed 124830 failed the liveness check: every replica waited for a
poll reply from a node that had been removed and had deleted its replica. Only the leader's disk
recorded that the final configuration was committed. That disk was then wiped and the other voters
rebooted, so they still counted the joint configuration as live. Nothing was lost, but the shard
needed the override.

A voter change is now reported as complete only when a majority of the new voters have synced the
commit position. `removed_voter_is_not_awaited_after_the_leader_loses_its_disk` is the regression
test. One failure in the first 45,000 seeds shows that 10,000 clean seeds do not exhaust this simulator.

## Seed 721809: nobody saves the snapshot that a damaged replica needs

One of 30,000 seeds at `eb0c696` ended without a leader. Nothing was lost. Node 1 had an empty disk.
Node 2 had the longest log, trimmed to index 2, and its only manifest was damaged. Node 3 had applied
index 2 but had never saved a snapshot. So node 2 could neither load a state nor discard its log,
and the others waited for that log. Node 3 held exactly what was missing, but without a leader it got
no further entries and had no reason to save.

A replica that must wait in this state now asks its peers to save a snapshot. Serving log entries from
a follower was the alternative, but needs a second transfer path. The request only sets a flag, because
a save of a large shard would outlast the call. One case remains for the operator override: the peer
holds the entries but never learned that they are committed. Entry 096 removes that case.
