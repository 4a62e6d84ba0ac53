# 006: The graph index

## Problem

One tenant of 3 M x 128-d takes 3,200 replacements and 800 deletes per second on four cores, beside
thousands of tiny tenants. Applying a log entry must not wait for the graph, a save must not stop
writes, and memory and recall must hold under endless churn. Earlier research had measured int8
Vamana as the fastest updatable option, in a prototype without deletes or safe concurrent reads.

## Decisions

The rejected options in this section were reasoned about, not built.

**Codes.** A range per dimension needs training and clips after drift. Each vector has its own scale
instead, after a fixed Hadamard rotation. The scale preserves the norm, so the estimate is the exact
distance between two reconstructed vectors, and its error shrinks with that distance. That gives an
error bound per pair, and the rerank depth follows from the bounds instead of being a parameter. In
the tests, 10 of 2,000 rows need at most 30 reranks at scales from 1e-12 to 1e15, and at most 200
with one dimension 30 times the others. Beyond that (1e30, or one dimension 10,000 times the others)
recall stays above 0.99 by reranking more.

**Center.** Using the first vector as the center fails if it is an outlier. The center starts at the
origin, and changes to a sampled median only if that gains a bit of precision.

**Changing the center, and shrinking.** Encoding in place races with readers, and copying the graph
with renumbered slots needs double writes. Rows migrate to a new table instead, while queries search
both. It costs a full relink, but one mechanism serves both cases.

**No map from row to slot.** Without reverse edges, delete repair needs a pass over all edge lists
anyway. So `remove` only adds the row to a set, and that pass resolves it. This saves the map's
memory, its resizing pauses during apply, and its rebuild during a load. Rows that are replaced
while queued, as hot keys are, are never linked.

**Slot reuse.** Readers hold a pin, and a sweep waits for earlier pins between its phases. A snapshot
capture turned out to need nothing more than one such pin: it keeps the rows of its position until
they are saved. Suspending all reuse during a save was the first idea; each save would have added
slots for good.

**Loading** validates only ranges. Free slots are loaded as deleted, so they pass through a sweep
before reuse, and no edge in a damaged file can make a reader race with an append.

**Layout.** Four fixed-stride columns, in chunks that double and never move. Large chunks are
anonymous mappings with huge pages. A chunk could later be backed by a file, and only the edge lists
and reused slots change between saves. At 273 bytes per row it misses the goal of 260; 32 edges fill
two cache lines exactly, and 28 would reach the goal.

## What went wrong

- **Separated clusters.** With 100 distant clusters arriving one after another, calibration needed a
  beam of 1,213 for 10,000 rows: 25 entry points did not cover the clusters, and a search did not
  leave the wrong one. The reachability check now promotes a row to an entry point if a search for it
  ends in another cluster. The beam fell to 16.
- **The scan loop was not inlined.** A profile showed the closures as calls from the SIMD kernels.
  With them inlined, and chunks iterated directly, a query on 5,000 rows takes 39 µs, about 7 ns per
  row. Earlier research puts the roofline at 1.7 ns; the rest is the per-row reduction and error bound.
- **The linking beam was too wide.** Reducing it from 96 to 64, together with the inlining, took the
  build of 300,000 rows from 56 to 26 thread-seconds and a replacement from 381 to 184 µs, at the same
  recall of 0.99. The two changes were not measured separately.

## Measurements

One run of `examples/measure.rs` at 3 M x 128-d on a heavily loaded Zen 5 VM, so the figures are CPU
time unless marked. The filter is a modulus, which is far cheaper than a payload filter.

| Operation | Result | Recall |
|---|---|---|
| Append | 2.7 s wall | |
| Link and calibrate | 443 CPU-s, 6,800 rows per CPU-s | |
| First 200 queries | 1,785 per CPU-s | 0.989 |
| k = 10, three runs | 5,445 to 5,657 per CPU-s | 0.968 to 0.976 |
| k = 100; 1,000 | 1,299; 250 per CPU-s | 0.964; 0.980 |
| Filter matching 50%; 10% | 1,484; 614 per CPU-s | 0.983; 0.995 |
| Filter matching 1%; 0.1% | 52; 26 per CPU-s | 1.000 |
| Calibration on 200 queries | 7.6 CPU-s | |
| Save; load (819 MB, in memory) | 0.8 s; 1.25 s wall | |
| 3 M replacements of random rows | 337 CPU-µs each, or 1.1 cores at 3,200 per second | |
| The next 200 queries | 3,600 per CPU-s | 0.983 |

A search for a row's own vector missed 207 of 300,000 rows.

The run timed out before it reported memory after the replacements. At 300,000 rows, 300,000
replacements raised it from 82 to 87 MB.

Search is well short of the prototype's 20,000 queries per second, which stopped at a recall of exactly
0.95. A beam of 32 took 81 µs and one of 64 took 116 µs, so about 45 µs does not depend on the width.
That is where to look first: the scan of 1,206 entry points, and the path from them.
