# 011: Benchmark method

Later commits are timed against the baseline with the same command lines, and another database is
to run the same scenarios. So the benchmark has to resolve a time to serve of 0.2 s, and has to
check answers without trusting the system under test. `docs/benchmarks.md` has the definitions.
Where no figure is given below, the alternative was rejected by reasoning and not built.

## Data that is never stored

Every vector is a function of (seed, tenant, id, revision), so the record of a write is a list of
ids and one revision. Keeping the vectors of a 40 M backlog would take 16 GB.

The Rust generator was compared with the NumPy specification of the distribution, on 200,000 rows
and 300 queries, with three seeds each. Mean cosine of the nth neighbor:

| | 1st | 10th | 100th |
|---|---|---|---|
| NumPy | 0.787–0.793 | 0.738–0.746 | 0.668–0.678 |
| Rust | 0.785–0.791 | 0.736–0.741 | 0.666–0.671 |

One deliberate difference: tenant sizes are the expected Zipf shares and not a multinomial sample,
so that no tenant is empty at small `--rows`.

## Checking answers under concurrent writes

| Option | Problem |
|---|---|
| Pause writes to measure recall | It misses the first answers of a returning replica, which matter most. |
| Use the versions and positions in responses | It trusts the database, and other databases have no log position. |
| Put the revision in a payload | It changes the workload. |
| Never overlap writes to one id | With Zipf ids, the write sequence would depend on timing. |
| **Real-time intervals, and the score as a fingerprint** | Chosen. |

From the send and acknowledgement times, each version of a row gets an interval in which a read
may see it and one in which a read must. Revisions are independent samples, so a hit's score
identifies the revision and the generation that the database compared. A hit is correct if its
score matches a version that the query may see. The true neighbors are the best of the versions
that it must see and those that it returned.

That alone would rarely catch a stale replica. One that is 100 ms behind has 400 wrong rows in
3 M, so about one answer in 750 shows it. Extra probes therefore query with the very vector that
the last acknowledged write replaced or deleted. The query that ends the time to serve is such a
probe. The opposite probe, which expects a new row as the first hit, would be unsound for an
approximate index, so lost writes are found by reading rows back from every replica.

`crates/raftvec-harness/tests/checks.rs` runs the checks on an in-memory database with each of
eight defects. The first version of its "loses a row" defect went unreported, correctly: the
seeded workload deletes that row.

## Time to serve

The clock starts before the process is spawned. A local query and the replica's status are each
polled every 5 ms, and the later success counts. At 100,000 rows this measured 0.19 s.

Nodes are spawned without `fork`, which would copy the load generator's page tables at the moment
of interest. That rules out `PR_SET_PDEATHSIG`, so two shell processes that wait on pipes kill the
nodes and remove their directories when the parent dies.

## Time to full speed

Latency is a poor substitute for CPU per query, because it includes waiting for the token's
position. A server metric would not exist in another database, and would leave out background
work. So the benchmark uses the CPU clock of the whole process.

That needs equal query counts. If a third went to the returning replica and the client spread the
rest, that replica would get 5/9 and each peer 2/9. Writes take most of the CPU, so its CPU per
query would look 2.5 times better than it is. Once it serves, each replica therefore gets exactly
a third with local routing. This also makes the p99 condition stricter, since no query is hedged.

## Wrong guess: a fixed warm-up for `search`

The first version warmed up for 10 s at saturation and measured 615 µs per query. The first
queries start a calibration on low-priority threads, which at saturation is slow to finish. Its
one-time work would have made the baseline look slower, and every later gain larger. The warm-up
now waits until the servers are idle, which took 11 s. The next run measured 541 µs (one run
each, on a busy machine and a few commits apart).

## Cost

At 3 M rows, checking takes 5 to 13 s. Brute force regenerates each row once and multiplies blocks
of rows with all sampled queries. Set-up is the database's own index build, about two minutes, so
`restart` measures both the warm and the cold cache on one collection. `backlog` sends its
operations as fast as the cluster takes them: 32 s for 1 M, against 250 s at 4,000 per second. The
log has the same entries, but a retention rule based on time sees a shorter absence.
