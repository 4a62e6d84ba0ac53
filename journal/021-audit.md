# 021: Independent audit

This is an independent audit by a model that did not write the code. It listed the promises (now in
[docs/guarantees.md](../docs/reference/guarantees.md)), checked them with its own client and checker, and read
the safety-critical code. The client uses Python's standard library over HTTP, shares nothing with
`raftvec-history` or `raftvec-faults`, and is not in this repository. The auditor wrote the fixes
for findings 1 to 3, so those fixes have had no independent review.

## Random faults

Twelve sessions ran against release processes, on three or five nodes with three shards. Eight
wrote upserts and deletes of 24 keys each, 60% of them with an `Idempotency-Key`, and replayed old
acknowledged requests at random. Two tenants spanned shards. Every read (query, get or scroll, with
or without a token, on any node) covered a whole tenant. Another client migrated generations
continuously. Vectors were a hash of the generation and the payload, so each score proves both.

Each run had 15 faults in random order: SIGKILL, SIGTERM, pause, three kinds of partition with late
delivery, loss of the majority, restart of all nodes with and without markers, an empty disk, an old
disk with and without markers, overwritten bytes, truncated files, and a node replacement.

| Build | Runs | Faults | Acknowledged | Refused | Unknown | Reads checked | Migrations | Violations |
|---|---|---|---|---|---|---|---|---|
| Before the fixes | 9 | 135 | 19,990 | 2,833 | 266 | 36,312 | 57 | 0 |
| With fixes 1 to 4 | 3 | 45 | 9,693 | 1,233 | 92 | 17,527 | 23 | 0 |

The checker looks for missing, stale and returned items, refused writes that apply, a write with two
versions, a session that goes back, wrong scores, an acknowledgement without a majority, and a node
that is not ready within 60 s. It rejects seven hand-written bad histories before each run.

A wrong guess: its first version failed six runs, because it took a batch for atomic across shards.
The promise is per shard. The same recorded histories pass with that one rule corrected.

Not covered: loss of unsynced pages (killing a process keeps them), full disks, gRPC clients, TLS,
client expiry, and large shards or high rates. The load was a few hundred requests per second.

## Findings

Random faults found none of these. Findings 1 to 4 came from reading the code.

**1. A returning replica replaced the history that followed `force-rejoin`.** Fixed. Two nodes came
back on old disks, were forced, elected a leader in term 3 and acknowledged a write. The third
returned with term 6, won the election and answered reads without that write. The group ended with
a mixture of both histories. When the terms were equal, the third node ignored the leader and did not
serve. The cause is that the override chose its term from the replicas that answered, so it reused
terms. It now moves to the next multiple of 2^32. Both cases failed on real processes before the
fix and pass after it. Test:
`write_after_the_override_survives_the_return_of_a_replica_with_a_later_term`.

**2. A read index was a bare index.** Fixed. A replica with another history could get one before its
first append, find it already applied, and answer. The leader now returns the log id, which the
replica checks against its committed log. This was not reproduced apart from finding 1.

**3. A replica destroyed the only good copy when a leader contradicted it.** Fixed. Restoring two
virtual machines with their markers is outside the fault model, but the intact third replica then
deleted its files unattended, which made a recoverable accident permanent. Never rebuilding would
cost the operator a second command after every override. The term of finding 1 tells the cases
apart: the replica rebuilds only if the leader's term shows a later override, and otherwise waits.
Test: `contradicted_replica_keeps_the_only_copy_until_the_override`, which failed before the fix.

**4. A deleted collection kept answering under its name.** Fixed by the catalog's author. With two of
a shard's replicas partitioned from the catalog, the collection was deleted and created again. The
old group answered a read that carried the new collection's token with deleted items, and
acknowledged a write that was then lost. The deletion had waited only for reachable nodes. The name
now stays reserved until no old shard can have a majority. Test:
`name_is_not_reused_while_a_partitioned_majority_serves_the_deleted_collection`.

**5. Range filters rounded integers above 2^53.** Fixed. The value 2^60 + 1 did not match
`gt` 2^60 and `lt` 2^60 + 2, because bounds and values were doubles. Test:
`range_compares_large_integers_exactly`.

Remaining limits, from reading only:

- Disks from before an earlier override can repeat that override's terms.
- An override that ends a wait for the floor, after Raft has started, does not raise the term. A
  contradicted replica then needs a second override.
- A rebuild for a digest mismatch still trusts the majority.
- If one shard refuses its part of a batch after another has applied its part, a retry with the same
  `Idempotency-Key` returns 504 until the key expires, because the refusal is recorded too.

## Input and recall

All 30 bad requests got a 4xx with a message that located the problem, and changed nothing. A byte
order mark, CRLF and the largest `timeout` were accepted.

Recall was measured against brute force on 200,000 rows of 64 dimensions, and again after deleting
half and restarting. Each mean has 20 queries, for one k (10, 100, 1,000), one filter (100%, 50%,
10%, 1% of the rows) and queries that are like or unlike the data. No result was short.

| Data | Lowest mean, loaded | Lowest mean, after the restart |
|---|---|---|
| Gaussian, cosine | 0.980 | 1.000 |
| 20 very tight clusters, cosine | 0.999 | 1.000 |
| Log-normal norms, dot | 1.000 | 1.000 |
| Large offset, Euclidean | 1.000 | 1.000 |

The audit did not record which queries used the graph and which a scan.

## Changed fault tests

The lines removed from test files were reviewed, up to the commit "Model-check the abandoned joint
configuration in every test run".

- "Allow the slow transfer test enough writes for one whole transfer" raised a loop bound from 5,000
  to 8,000 writes and gave no reason. The simulated transfer ends at write 5,462 with one
  installation, so the old bound rejected correct behavior. One transfer lasts about 5,000 writes, so
  a repeated one still exceeds the bound, and `snapshots_installed == 1` is unchanged. The test is as
  strict about the property that it names.
- "Prevent a readmitted node from reviving an obsolete configuration" replaced an ignored model check
  (bootstrap with two terms) by one with smaller bounds and no rollback. **That is less strict.** Its
  author reports that the original hit a 420 s timeout without a violation, and that three other
  ignored checks were reduced because they had never finished. The larger bounds are unverified.
- The other changes follow renamed or removed functions, move tests, or add assertions.

## Second audit, after the recovery work

A second model, which wrote none of the product, reviewed the changes from the tag `baseline` to
commit 7b327cd. It repeated the audit on release builds of that commit and of 2ffbc82, which lacks
one fix to the index.

### Changed tests

| Change | Verdict |
|---|---|
| 2395395: the checker skips reads that an unfinished history does not determine | As strict. Such a history always fails, and a complete one is checked in full. |
| 821c54c, f0b9c29, 2dc1df4: model checks reduced, ignored or removed | **Less strict; undone.** See below. |
| 839330f: the full disk test expected any one manifest instead of the same two | **Less strict; tightened.** Releasing the fallback is intended, and all three disks must be full now that a leader transfers leadership. The test requires exactly the newest manifest and a log that continues it. |
| f575ffd: a linearizable read precedes the read with an ignored token | As strict. The token is still ahead of the log, so only the bug answers. |
| 3a15ff5, b537c19: unfinished writes are recorded; a pause waits for the stop | Harness fixes. No assertion changed. |
| b51d1a9, 450e6da and the fixed file hashes: new formats | Equivalent. The index fuzzer has twice the cases. A truncated index root must be refused; truncation of the other index files is left to their checksums. Replicas' files are compared after a restore, because deltas depend on when a replica saved. |
| 2f7c293: a new pacing test allows 2 s to detect a long path | A weaker throughput bound, and not a fault test. The 2 s are the design's constant. Kept. |

Two model checks run by default again, the growth check has two reboots again, and all three pass.
The delayed-append check passes at its original two proposals (33,959,337 states, 270 s on four
shared cores). The other four original bounds are back as ignored tests in the module `unverified`.
**None of those has ever finished.** Two were tried again and stopped after 600 s without a
violation. The auditor made these corrections, and nobody else has reviewed them.

### Product changes

The review read the background load, pipelined and paced appends, failure detection, fallback
release, voter changes, mapped files, index and state deltas, the apply pipeline, recorded refusals
and the new unsafe code. It did not read the changes to the transport, the transfer messages, the
planner's estimates, the index's file layout planning or the metrics. It found no way to lose an
acknowledged write or to answer wrongly within the fault model.

- **A lease does not outlast a long pause.** If a node is paused for 45 s while a program opens a
  mapped file for writing, the kernel admits the writer. The node aborts when it resumes, but that
  races with reads, and it copied one more file before it checked. The check now comes first
  (6259a2f). In 15 trials before that change, the node aborted before it answered any of 60 waiting
  reads. The race remains, and `docs/guarantees.md` states it as a limit.
- **A wrong guess.** State deltas depend on `imbl`'s map difference, which skips shared nodes. A
  missed change would drop a deduplication record. In 117,000 random pairs of maps it missed none.
- **The second of the remaining limits above is gone.** Every override raises the term (be2cf4b).

Every test that `docs/guarantees.md` names exists.

### The repeat

The first audit's client and checker ran unchanged, on virtual machines with four or eight cores.

| Commit | Runs | Faults | Acknowledged | Refused | Unknown | Reads checked | Migrations | Violations |
|---|---|---|---|---|---|---|---|---|
| 2ffbc82 | 12 | 180 | 45,834 | 4,791 | 311 | 80,742 | 119 | 0 |
| 7b327cd | 6 | 90 | 19,981 | 2,179 | 170 | 35,616 | 56 | 0 |

On both builds the two override cases, the deleted collection, the bad input and the four recall
data sets passed. The lowest mean recall was 0.975 and 0.995, both on Gaussian data.

Those shards are too small for mapped files, index deltas or pipelining, so a new scenario used
300,000 rows of 96 dimensions on three nodes, with one sequential writer. Each run had 12
recoveries, each after at least 30,000 missed operations: a restart, repeated kills during the load,
a restart of all nodes with and without markers, the loss of each peer during catch-up, an empty
disk, an old disk, interrupted transfers, damaged index files, damaged row files, and mapped files
that were overwritten or truncated while the node served. It checked each replica's first answers
against brute force, then its count and 3,000 rows, and replayed old idempotency keys.

| Commit | Runs | Recoveries | Damaged files | Queries | Rows read | Lowest recall of 100 queries | Violations |
|---|---|---|---|---|---|---|---|
| 2ffbc82 | 4 | 48 | 485 | 16,000 | 456,000 | 0.976 | 0 |
| 7b327cd | 2 | 24 | 268 | 8,000 | 228,000 | 0.980 | 0 |

Still not covered: loss of unsynced pages, full disks, gRPC clients, TLS, client expiry and high
rates. The review also missed the write stall during a table migration (journal 019).
