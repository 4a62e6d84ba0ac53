# 2130: Splitting a tenant whose shard is saturated

**Problem.** The undeclared load of journal 2100 never finished. After journal 1962, splits on real processes still ended only near the end of a load, for an unknown reason.
Ten clients with ten batches in flight each write 150 M rows, and one of them has only the largest tenant, of 15.5 M rows. The target *T* is 3.2 M.

## What a move waits for

Six nodes shared five cores of a 32-core virtual machine whose load average was over 100, with data on tmpfs. One client wrote one tenant of 949,000 rows with 13 batches
in flight. At about 170,000 rows the tenant was moved from one shard to four idle ones. The copier logged each round, export and import.

| Copier | Rounds: rows in seconds | Export; import of a batch, ms | The move took |
|---|---|---|---|
| As before, two runs | 195,000 in 34; 194,000 in 39 | 196; 93 and 258; 93 | **Over 60 s**, by when the load had ended |
| Eight batches in flight | 188,000 in 16, 172,000 in 18, 169,000 in 19 | 450; 256 | Over 60 s |
| Two, and the tenant is throttled | 180,000 in 11, 38,000 in 2.4, 6,000, 1,000 | 26; 86 | 14.6 s |
| Both, two runs | 175,000 in 4.9, 19,000 in 0.6, 1,500; 191,000 in 10, 32,000 in 1.7, 3,600, 1,000 | 52; 151 and 110; 277 | **6.5 and 13.3 s** |

**The export waited for the saturated source.** It took eight times as long as on a throttled one, presumably because a linearizable read waits for the apply queue, which was not measured
separately. Journal 1962 guessed at the imports, and more batches in flight do not converge. The gain of eight batches beside the throttle is within the noise of these runs. They stay because each of four targets gets only a quarter of a batch.

A source does not know of a move until the freeze. The copier therefore sends its leader a step that is not logged, twice a second. For 3 s, that leader gives the tenant's writes of over 32 KiB the rate that an
index backlog allows, 2 MiB/s. The usual limit of a bulk write, 128 KiB, would miss a batch that is spread over four shards. The throttle names the new layout's version, so it ends with the switch.

| Event | The throttle |
|---|---|
| A change of leader, a restart, an empty disk | Is lost, and renewed within 0.5 s. It changes no stored state, so backups, purges and retries do not see it. |
| An aborted attempt | Expires. |
| A rolling upgrade | An earlier release refuses the step, and the copier ignores that. Not tested. |

With the throttle, the tenant's writes were frozen for 0.07 to 0.13 s.

**A second cause.** In a scaled load of ten clients, the planner did nothing for 20 of 40 s, since some follower was always catching up. Such a follower now counts as serving during a load. The logs of the 144
machines have no such phase during the load, so this may matter only on starved machines.

## When to split

`tests/bulk_load/closed_loop.rs` runs the real planner against those clients, batch by batch. A shard is a queue, a batch has 70 ms of other latency, and a move pauses its tenant for 4 s plus its rows at 40,000 a second.
On the 144 machines the busiest shards received 1.4 to 2 times the mean of about 15,000 rows/s in the first minute.

The model confirmed the fear. The first split came at 0.4 M rows, but a saturated shard makes the five largest tenants look alike. The largest was split again at up to 14.9 M rows, or into 7 to 10 parts
when the forecast gave it the others' remaining rows.

| Rule | Mean duration, s | Longest | Fan-out | Copied, % |
|---|---|---|---|---|
| *Five shard rates from 11,000 to 32,000 rows/s* | | | | |
| Journal 1962 | 633 | 833 | 1.47 to 1.94 | 16 |
| Split at an expected 1.15 *T* while small, and trust the growth share 1.5 times further | 626 | 1,104 | 1.49 to 1.74 | 12 |
| At 1.4 *T*, trusted as much, and shares ignore the time of a split | 496 | 729 | 1.53 to 1.75 | 10 |
| The same, and no forecast splits a tenant above 2 *T* | 439 | 729 | 1.44 to 1.55 | 7 |
| *Seven rates in that range. A repeated split adds two parts or more.* | | | | |
| **At 1.3 *T*, with the growth share trusted as before** | **430** | 641 | 1.42 to 1.63 | 7 |
| The same, but shares include the time of a split | 473 | 641 | 1.42 to 1.63 | 8 |
| At 1.15 *T*, trusted twice as far | 414 | 703 | 1.55 to 1.76 | 7 |
| The same, adding three parts | 385 | 700 | 1.56 to 1.80 | 5 |

The figures are chaotic, and the rules were chosen on this one load. The worst case is a largest tenant on three parts, which crosses 1.5 *T* at 93% of its rows. Adding two parts skips that count.

**The price:** the largest tenant usually ends on four parts of 3.9 M rows, where a declaration gives five of 3.1 M. The largest shard has 4.6 M.

My first guess was that a lower threshold would converge from below, because a saturated shard grows faster than the mean. It split the fifth to seventh tenants too, and the second split still came late: each pause lowers the tenant's share of the rows, which caps its forecast.

## Where the parts go

48 shards give each of 144 nodes one replica, so each added shard shares its nodes with another. Placement counted only voters, which could put 3.9 M rows beside 4.6 M. Among nodes with equally many voters,
an added shard now gets those with the fewest bytes, which end at about 1.4 M rows.

## The whole load on real processes

All nodes shared the same five cores, so no target was idle, and these runs say nothing about the duration on separate machines. Each is one run of 1.2 to 1.3 M rows, with *T* scaled to them.

| Setup | Result |
|---|---|
| 48 shards, 6 nodes, ten clients; an earlier form of the rule | No split during the load of 38 s: the lagging followers above. |
| The same with the final rule, in a debug build | **No split during the load of 118 s.** Reads timed out after 10 s and the catalog lost its leader, which deferred 10 rounds. Each of the five rounds that got further added shards, which precedes any move. |
| 16 shards, 4 nodes, five clients; the same build | Shards were added at 14% of the load. The largest tenant was forecast at 225,000 rows and had 221,000. It was split once, and the layout was the declared one: 3, 2 and 1 parts. The copy took 36 s, and ended at about two thirds of that tenant. |

## What remains

The load's limit is about 150 s, and the model takes 300 to 600 s at 27,000 to 14,000 rows/s, without the graphs. What stands in the way is the rate of the saturated shards before their tenants are split.

- Growth cannot tell demand. The time that a tenant's writes spend in flight can, by Little's law: the largest has a tenth of it from the first second. Only leaders know it, and nothing reports it to the planner.
- A split still copies and purges the rows that stay on their shard, and discards their graph.
- A tenant that saturates its shard with writes below 32 KiB is not throttled. Its rounds stop shrinking, and it is then frozen for a whole round, as in the second row of the first table.
- One voter that does not report defers every split, and a round that needs more shards starts no move, even onto shards that it added earlier. A starved cluster therefore splits late.
