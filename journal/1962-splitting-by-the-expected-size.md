# 1962: Splitting by the expected size, and settling in one round

**Problem.** An undeclared load moved 32% of its rows, and `peak` had not settled after 40 s (journals 1521, 1760). On 144 machines, the largest tenant
was still on one shard after 400 s, where it took 5,000 rows/s. Meanwhile the planner moved hundreds of tiny tenants off that shard, and a manual split never ended.

The figures are from the real planner in a model (`raftvec-resharding/tests/bulk_load.rs`): 150 M rows of 9,000 Zipf tenants in 48 shards, with a target *T* of 3.2 M.

## The tail was balancing

Journal 1521 counted rows, but a move costs a round, a purge and a save whatever its size. A shard with one tenant of 3.9 M rows exceeded 1.25 times the mean, and lost
its small tenants twelve at a time. A Python copy of the planner compared limits, for 1, 8 and 32 rounds during the load:

| A shard gives up tenants above | Moves | Rounds after the load | Copied by balancing, % | Largest shard, M |
|---|---|---|---|---|
| 1.25 times the mean, as before | 326, 682, 787 | 23, 46, 32 | 8.9, 9.7, 5.3 | 4.0 |
| 1.5 times | 176, 231, 388 | 12, 11, 1 | 5.9, 6.6, 2.7 | 4.3 |
| 1.75 times | 35, 92, 346 | 2, 0, 0 | 4.0, 3.8, 1.8 | 5.0 |
| **1.5 *T*, or 1.5 times both the mean and its largest slice** (the real planner) | 26, 50, 123 | 3, 0, 0 | 4.2, 3.5, 2.9 | 4.8 |

The last row also takes the largest slice of any source, instead of the largest source's. **The price is a largest shard of 4.8 M rows instead of 4.0 M,** which a single
slice could already have. A slice just below 1.5 *T* still loses its small neighbors one by one.

## The forecast

Journal 1521 multiplied all sizes by a constant, which always overshoots at the end. The new forecast has a fixed end: the shards that the operator created, times *T*. A tenant gets
its share of what remains. That converges to the truth if the guess is right, and the slices that it plans are bounded by those shards.

| Load | Copied without it, % | With it | Fan-out without; with |
|---|---|---|---|
| In proportion, 8 rounds | 20.5 | 8.9 | 1.40; 1.55 |
| 32 rounds | 19.0 | 3.1 | 1.40; 1.55 |
| 128 rounds | 19.2 | 1.9 | 1.40; 1.55 |
| 100 M rows | 21.5 | 2.8 | 1.36; 1.55 |
| 200 M rows | 39.3 | 9.0 | 1.83; 1.58 |
| 50 M rows | | 4.1 | 1.10 if declared; **1.55** |
| 20 M rows, merged again afterwards | | **33.6** | 1.00 |
| Largest tenants first | 37.1 | 35.7 | 1.55; 1.55 |
| Each shard at its limit, and a client for each tenant | 22.7, in 96 rounds | 15.9, in 79 | 1.40; 1.42 |

The fan-out is that of a declared load. A load that ends far below its shards pays with fan-out or with merges.

My first rule trusted any tenant's share. Loading the largest tenants first then gave a fan-out of 2.95, since each in turn has all the growth. A tenant must now have grown in proportion
to the collection for two rounds. Testing that on the smoothed share copied 53%, because a decaying mean passes through the proportion. Only the forecast uses the mean.

The last row is the load on 144 machines, and gains little. A saturated shard accepts the same rate from any tenant, and a client with a fixed concurrency shows no
backlog. Nothing in the cluster knows which tenant has more to come, so that load needs declarations.

## Moves that converge

A move's imports waited in their tenant's queue, under the same limit for the link backlog as its own writes. The difference then never shrank. Imports now have their own
queue, and the rounds after the first ignore the link backlog, since the source has not linked those rows either.

That was not enough. In the second row below, the splits were planned at 27 to 85% of the load and ended after it. A round must take under 0.15 s to leave 1,000 rows of a tenant that
gets 7,000 a second. A tenant is now frozen once a round has over 75% of the previous round's rows, instead of after 16 rounds. The shards of all due splits are added in one step.

## Real processes

`peak --nodes 6 --racks 3 --rows 1200000 --settle-s 40`, on six cores of a busy 32-core virtual machine. One run each, with a load of about 18 s.

| | Moves | Copied by splits; by balancing, % | Last move after the indexing | Shard requests per query |
|---|---|---|---|---|
| Before | 512 | 23; 8 | Still moving after 50 s | 1.54 |
| The limits and the forecast | 28 | 19; 2.4 | 4 s | 1.55 |
| Also the earlier freeze, and shards added together | 23 | 19; 2.8 | 3 s | 1.57 |

Rows are counted at the end of each move. **The forecast's gain is missing here:** the splits were planned at a quarter of the load, but took 8 to 15 s and ended near its end. The gate of 25% holds
because of the limits alone. My guess is the copier's two batches in flight, when a commit on a saturated shard takes about a second. Eight in the later rounds did not end the moves during the load
either, in one run of a debug build on shared cores, and were dropped. The next step is to log each round's rows and duration in a load that lasts minutes.

## Read replicas

On 144 machines, eleven saturated shards each started three copies, which shared three donors at 10 MB/s. All needed over 4 minutes. A shard now gains one replica for each two that serve,
and a busy donor sends them 20 MB/s for each core. By those rates the first 4 GB arrive after 35 s. **That was not measured.**

Replicas still follow load. Adding them from sizes alone needs each shard to report its tenants' total rows, as an estimate of its share of the queries. That is not built.
