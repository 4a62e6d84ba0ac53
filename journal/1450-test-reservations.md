# 1450: Each test reserves its cores and space

**Problem.** CI took 26 to 51 minutes, and three of six runs failed for causes other than the product. `cargo test` ran
one test binary at a time, so each binary's longest test ran alone, while at other times 32 clusters competed for the
cores, each node with threads for all 32. Journals 686, 1243 and 1244 are failures under such load.

| Option | Result |
|---|---|
| `LocalCluster::create` takes file locks | Not built. A test with two clusters holds one reservation while it waits for another. It needs a second implementation in Python, and an exemption for `dev`, `demo` and benchmarks. Index tests and model checks, which use most of the CPU, would still starve the clusters. |
| Nextest's `threads-required` alone | Not built. It pins nothing, and knows nothing of pytest, disk space or another checkout. |
| One reservation for each test process, in a wrapper | **Chosen.** All locks are taken at once or not at all, so nothing deadlocks, and no test or product code changes. |

`scripts/reserve_resources.py` locks one file for each core and each GiB, pins the test, and gives it a `TMPDIR` on tmpfs or disk.
Only the head of a queue polls, so a large reservation is not starved. A test has two cores to itself, which is more than it
has under `cargo test` on the two-core machine that all tests must support. The Python tests share one reservation, of two
cores for each xdist worker, because they share clusters.

**Costs.** Nextest's wrapper scripts are experimental. Plain `cargo test` reserves nothing. A race that needs more than
two cores at once is less likely to show, so the fault workloads keep four. On tmpfs an fsync is instant, so tests of the
log, snapshots, damage, full disks and mapped memory stay on disk.

## Measurements

These are from a 32-core VM at a load average of 30 to 70, with two cores for each test and two tests on each pair of cores.
They overstate the durations on an idle machine.

| Tests | Count | Sum of durations | CPU time | Longest |
|---|---|---|---|---|
| Real processes | 282 | 2,150 s | 1,640 s | 195 s, `one_fault_of_each_kind_breaks_no_promise` |
| Index | 148 | 1,700 s | 910 s | 87 s |
| Other crates | 1,001 | 1,420 s | 1,380 s | 123 s, `twenty_overwrites_keep_memory_disk_and_file_count_bounded` |
| Python, two workers | 233 | 290 s in all | 320 s | 49 s |

With 16 tests at once, that is about six minutes, and no test is longer. So no test was shortened; the long ones start first.
One core for single-threaded tests would save about half a minute, and would silently weaken any that later gains a thread.

**Build.** With the dependencies and the lower crates compiled, the rest and all tests took 139 s, with 16 jobs. The path is http
(19 s until its metadata), server (47 s), then the binary and the process tests (35 to 49 s). `run_node` is generic, so the
binary compiles the node's futures. Boxing them was not tried: the binary takes less time than the tests beside it.
CI no longer builds examples, which clippy checks, line tables, or PyTorch's environment, and deletes the lints' output.

**Page faults.** `MALLOC_CONF=thp:always,metadata_thp:always,dirty_decay_ms:-1` makes rustc's jemalloc keep huge pages.

| Build | Setting | User | System | Page faults |
|---|---|---|---|---|
| regex-syntax, three runs | Off | 7.3 to 7.8 s | 0.44 to 0.51 s | 77,000 to 78,000 |
| | On | 7.1 to 7.6 s | 0.24 to 0.70 s | 31,000 to 33,000 |
| The workspace, release, on a VM that had just booted | Off | 3,095 s | 1,983 s | 26.6 million |
| The workspace's tests, later | On | 1,746 s | 76 s | 5.4 million |

The paired runs show fewer faults, but no clear gain in time. The large builds differ in more than the setting; the likely cause
of the 1,983 s is memory that the VM touched for the first time, as it does in CI. CI sets it, for 25% more memory in each compiler.

## A test that depended on scheduling

In the second full run, `concurrent_appends_of_many_groups_share_fsync` counted three fsyncs where it allows two. The first guess,
a periodic flush, was wrong. The count included the fsync of opening the log, so the test passed only if the writer woke after the
last append. It now counts from the first append, and passed 300 runs with a delay between the appends.

## Whole runs

`.ci/run` in a fresh clone on 32 cores, both times beside other builds and clusters:

| Load average | Tests built | Lints ended | Ended | Rust tests | Disk |
|---|---|---|---|---|---|
| 40 to 150 | 337 s | 570 s | 1,076 s, passed | 1,540 | 2.1 GB of build output |
| 40 to 65 | 200 s | 360 s | 756 s, passed | 1,625 | 2.9 GB with the clone and Python's packages |

Those sizes are after the lints' output and the previous release's build were deleted. The peak, and the tests' data in tmpfs, were not measured.
The tests wait for the lints, which run at a lower priority; that cost 160 to 230 s under this load.
