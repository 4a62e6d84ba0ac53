# 2300: The package gets a profile-guided binary

**Problem.** `peak` needs about 15% less CPU time for a query to sustain 25,000 queries/s ([2110](2110-peak-with-full-scans.md)). [Journal 1980](1980-what-a-query-costs-outside-its-search.md) had found that much in a profile-guided build,
but not shipped it. **`scripts/package` now builds one. A query takes 10 to 21% less on the nodes, and 15 to 26% less in the proxy.** No run at full size is part of this entry.

## Method

`raftvec-bench peak --rows 560000 --tenants 1125 --shards 6 --nodes 3 --racks 3 --clients 3 --declare-tenants --write-rate 500 --backfill-rate 250`, with one core and one tokio thread for each node. That is an eighth of
`peak`, but with one shard request for a query. The machine was a 32-core virtual Xeon without hardware counters, at a load of 100 to 230. Three equal nodes agreed within 0.4% in one run, and within 6% in the others.

## Where the time goes

58a885d1 with thin LTO at 3,000 queries/s, from 5,852 stacks.

| Part | % | Its largest pieces |
|---|---|---|
| Search | 37 | Sketches 14, codes 3, lookups of rows and their filter tests 4, originals 3, the list of cells 3 |
| Client connections | 18 | The kernel's sends 3, its receives 1, TLS 2; the rest is h2, hyper and tonic |
| Calls | 14 | Decoding 1.5, encoding 1.3, the choice of a lane 0.8, the estimate of memory 0.7 |
| Raft, ReadIndex and peer sockets | 10 | |
| Rest of the read | 6 | Ids and payloads 3 |
| Index threads | 4 | Payload indexes 2.5 |
| Parking | 3 | |
| Apply, of writes and the backfill | 3 | Appending to cells 1 |
| Log; saves and scrubs; other | 2; 1; 3 | |

Across those parts, system calls take 12%, the allocator 5%, and reading `/proc/self/status` 1.2%. **I expected the writes to be a large part, and they are not:** apply, the log, saves and index threads are 10% together.
Nothing avoidable has over 2%, so the compiler is the only means that reaches all of it.

## Builds

| Build | µs per query at 3,600/s | Proxy, µs per query | CPU-minutes to build |
|---|---|---|---|
| Thin LTO, as before | 408, 412, 422 | 193, 180, 185 | 53 |
| **Profile-guided** | **323, 354, 365** | **142, 136, 140** | 77 instrumented, with the benchmark, and 63 |

The pairs alternated, and every trial was valid. Their final checks were skipped; a nine-node run of the guided binary checked 59,126 answers without a violation. The proxy had the traffic of [journal 1981](1981-the-proxy-without-layers.md), and is not
in the training. The nodes' traffic resembles the training's, at another size and rate.

That binary was built by hand, with the script's flags. The script's own result, which also has the preallocations below, took 328 and 393 µs against 416 and 435, and 97,476 checked answers had no violation.
That checked run took 492 µs at 3,000/s under `perf`, without a partner: **the machine moves these figures by more than the gain**, so only pairs count.

`lto = "fat"` with `codegen-units = 1` took 43 CPU-minutes, much of it on one thread, and shrinks the binary from 104 to 61 MB. Here each node of one cluster ran another build, in three rotations. A faster node attracts
reads and spreads its fixed costs over them, which overstates the differences.

| | Thin LTO | Fat LTO | The script's binary |
|---|---|---|---|
| µs per read | 498, 472, 350 | 447, 406, 328 | 374, 329, 252 |
| Reads, thousands | 12.3, 11.6, 12.5 | 13.5, 13.5, 13.2 | 15.9, 16.6, 17.2 |
| Proxy, alternating, µs; the client reached only 1,260 to 1,960 queries/s | 151, 161, 176 | 150, 145, 164 | 129, 122, 133 |

Fat LTO thus gains about a third as much as the profile. It was not adopted, since every release build would wait for its one thread. **Both together were not measured,** and are the next thing to try in the script.

**Code outside the training must not get slower,** and by default LLVM optimizes it for size. This is one node over HTTP with 60,000 rows of `float16`, Euclidean distance, a graph and a text field, none of which the training has:

| CPU time, three alternating pairs | Thin LTO | Profile-guided |
|---|---|---|
| Load until idle, s | 13.2, 12.7, 13.3 | 12.9, 12.3, 13.1 |
| Dense query, µs | 787, 720, 893 | 573, 540, 613 |
| BM25 query | 693, 640, 580 | 553, 447, 547 |
| Exact query | 12,600, 12,200, 12,500 | 12,300, 10,600, 11,500 |
| Query with an unindexed text filter | 3,900, 3,700, 4,400 | 3,600, 3,500, 3,700 |

Three precautions are meant to ensure that. Each variant costs an hour of CPU time, so **none was measured by itself.**

- `llvm-profdata merge --sparse` omits the functions that never ran, so they count as unknown and not as cold.
- The profile omits `raftvec_index`. Its kernels differ between CPUs, and the training builds no graph. It also had 87% of all counts, which put LLVM's threshold for hot code at 78,000, where a function that runs once for each
  request had 80,000. Without it the threshold is 10,000. Journal 1980 included the index, and its searches were 7 to 19% slower.
- `-pgso=false` stops the optimization of rare blocks for size. The binary grows by 2%.

An instrumented process writes its profile when it exits, so a local cluster now ends its nodes with SIGTERM if `LLVM_PROFILE_FILE` is set. CI packages the binary that it has, and builds nothing more.

## Other attempts

| Attempt | Result |
|---|---|
| Preallocate five buffers of a cell search | Kept. Growing them had 1.05% of the samples. That is too little for the CPU times to show. `scan_visits` fell from 0.73% to 0.12%, but all reallocations only from 1.7% to 1.6%, in different builds, so no gain is established. |
| jemalloc with `tcache_max:262144,tcache_gc_incr_bytes:4194304` | Dropped: 409 µs per read, beside 409 on another node of the same run. |
| The heap in huge pages | Dropped again: 578 and 584 µs, beside 558. |
| `lto = "off"`, for faster builds | 525 µs beside 409, on a node that therefore got a fifth fewer reads. It also ends inlining between a crate's codegen units, so its profiles mislead. The run with huge pages had this build. |

## What remains

- **The gate of 300 µs outside the index and the row store is missed: about 480.** That is the guided binary on the nine nodes of journal 1980, which then had 744 on another machine. They shared three cores, with 300 queries/s each, and one shard's p99 was 69 ms.
  Of 706 µs, client connections took 138, Raft and peers 121, calls 69, index threads 40, the log, saves and scrubs 36, and parking and the rest 76.
- **Deleting a tenant beside 40,000 others took 2.6 and 2.2 times the CPU time** of doing so beside none, over 400 deletions. In the second run, 43% of it was saving snapshots, which visits every tenant's index ([1983](1983-requests-beside-100000-tenants.md)).
  That needs a root file with deltas, and was not attempted.
