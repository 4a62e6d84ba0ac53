# 128: Nondeterministic tests

One test of raftvec-log failed once in CI, through a real race between two removals of marker files.
This entry records the search for others. It found two product bugs, and left one failure unexplained.

## Method

Six to eight loops ran the test executables at the same time for an hour, on one machine with 8 cores
(AMD EPYC), at a load average of 100 to 340. Most used 32 test threads, and some were pinned to 2
cores. In one loop, a preloaded library delayed random file and socket calls by up to 3 ms, and rarely
by up to 100 ms. The runs span four builds, from 1fdc312 to 621dc44.

| Executables | Runs of each |
|---|---|
| 23 that take under 2 s | 308-313 |
| The new unit tests of raftvec-log and raftvec-client | 192 and 108 |
| 7 with real processes | 27-35 |
| `faults` | 6 |
| 10 slower ones, such as `store`, `log`, `simulation` and the index's | 3-5 |
| Python, without the example, on 8 cores of another busy machine | 6 |

The loops left out the store's crash tests, and some left out model tests and part of `routing`.
Reading the tests predicted none of the failures. The five runs of `log` did not reproduce the known
race either, although three preceded its fix, so the slower executables may still have rare failures.

## Failures

| Test | Before | Cause | After |
|---|---|---|---|
| `migration_keeps_generations_apart_through_restarts` | 2 of 13 | Product: unknown outcome of a refused write | 0 of 17 |
| `deletes_free_space_on_nearly_full_volumes` | 1 of 23 | Product: a follower never caught up | 0 of 27 |
| `edits_and_conditional_writes_break_no_promise_under_faults` | 1 of 2 | Product: a transfer at 0.086 MB/s (journal 123) | 0 of 4 |
| Seven of `failure_cases`, in each of two simultaneous runs | once | Writeback of the build | none after two builds |
| `eight_concurrent_transfers_finish_under_load` | 4 of 100 | Overloaded cores | unchanged |
| `tenant_that_overloads_a_node_is_the_only_one_refused` | 2 of 159 | Not established | unchanged |

### An invalid write had an unknown outcome

A write is hedged after 250 ms or more. While one attempt is unresolved, only a refusal that the shard
has recorded under the write id settles the write. The client inferred that from the error code, and
had to exclude `INVALID_ARGUMENT`, which a node also returns before the log (journal 010). An item
without a required vector therefore got `OUTCOME_UNKNOWN` from a slow cluster. That is safe, but tells
the caller to retry bad input.

The state machine now sets `Error.is_recorded`, which replaces the list of codes. Accepting both codes
in the test would have kept the wrong advice.

### A follower on a full disk never caught up

After a save on a full disk, a replica purged its whole log, whatever its followers lacked. A follower
that was a few entries behind after a restart was then offered a snapshot. Its own disk was as full as
the leader's, so each download failed with `ENOSPC`.

| Option | Assessment |
|---|---|
| Keep every pin | The log for an absent follower may be what has filled the disk. |
| The follower discards its own snapshot | Covers any lag, but gives up a copy without knowing that the new one fits. Not built. |
| Keep small, recent pins (chosen) | Full disks accept only deletes, so little is missing after a restart. |

A leader now keeps up to 4 MiB for a follower that has responded within a minute. A replica that has no
leader or does not serve keeps a log of up to that size, since it may win the election. With under
2 MiB free, everything is purged as before.

Two cases still need an operator to free space: a follower that is absent for longer, and one that lags
when leadership moves to a replica that has already trimmed. Such a follower repeats its download.

### Writeback of the build

Right after a build, a unit test that writes one file took 48 and 52 s instead of 0.3 s. In the same
minute, creating a collection exceeded its 20 s. The likely cause is `fsync` waiting behind gigabytes of
executables. CI has the same order of steps, so `scripts/test` now calls `sync` after it builds.

### Refused queries during eight transfers

Up to 5% of the queries got `OVERLOADED`, at a p99 of 1.4 to 18 s. A node refuses reads once the oldest
has waited for 125 ms, and a client retries only 16 of them per shard, both by design. All four failures
were on 2 cores that the other loops used too. With two copies of the test on each pair of cores, beside
two other loops, 50 of 50 runs passed.

### A broken connection in the fairness test

The light tenant's query failed with "stream closed because of a broken pipe". hyper drops the
connection without a more specific error when a keepalive ping is unanswered for 5 s, which is the
likely cause. But 82 runs with instrumentation did not reproduce it, even with latencies of 24 s, so an
exit of the node is not excluded. A wrong guess was h2's limit on small frames, which is about 32,000
unread frames here. Transport errors now name their root cause, and the test prints the node's log.

## Changed tests

No limit, timeout, seed or workload changed.

| Test | Change |
|---|---|
| `recorded_refusal_settles_an_unknown_attempt` | The mock sets `is_recorded`. It also covers `INVALID_ARGUMENT`, and that the flag does not reach the caller. |
| `refused_write_stays_refused_after_it_becomes_valid` | It also asserts `is_recorded`. |
| `crash_at_each_operation_and_again_during_recovery_loses_nothing` | The crash points run in parallel. The checks run in the same order as before. |
| `snapshot_that_is_retried_after_each_failed_sync_is_durable` | It calls the two halves of a helper that was split. |
| `tenant_that_overloads_a_node_is_the_only_one_refused` | An error includes the node's log. |
| Two paced tests of `catch_up.rs`, and six index tests | They share their setup. |

New are `refusal_without_a_record_is_not_marked_as_recorded`, three tests of full disks in
`resources.rs`, of which two fail with `MAX_TAIL_BYTES = 0`, and
`reconnected_session_shares_no_connection_with_the_original`.

## The HTTP load generator

Each thread of a closed loop has its own runtime, but all shared one connection pool. When the first
thread ended, the other threads' requests on its connections failed (journal 110). Each thread now has
its own pool, as it has with gRPC. The readiness poll also no longer loads the system's root
certificates for each request.

## CI time

One run of 899 s on 32 cores spent 71 s in clippy, 103 s in clippy with the `qdrant` feature, 83 s in the
test build, 114 s in `faults`, 107 s in `store`, and 113 s in pytest. The lints, the test build and the
installation of PyTorch now run at the same time, and the store's longest test uses every core. `faults`
still runs one cluster at a time. The new total was not measured for this entry.
