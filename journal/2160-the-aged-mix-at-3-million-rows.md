# 2160: Where the aged mix of 3.1 M rows spends its CPU

**Problem.** A request to the busiest shards has a budget of 0.6 ms (journal 2100). An aged table cost 1.8 times a fresh one, and nobody had profiled that (journal 1901).
**The budget is still missed:** the mix takes 1.4 ms on a busy machine.

## Method

A temporary variant of the recall suite saved `shard` with 3.1 M rows once fresh, and once after replacing 20% with a backlog of up to 3%. Each run loads one, and sends rounds of 10,000 queries of the deployment's
mix for one of five shards, on two threads, without writes. Temporary timers took each stage's thread CPU time. The machine was a 32-core virtual machine at a load of 60 to 210, whose memory was
so contended that equal rounds differ by 40%. **Trust the widths and shares.** The filters are ready bitmaps, so the store's evaluation of them, and the payloads, are not included. No real node ran these changes.

## Profile

These are µs per query of the mix. The first two columns are the fourth round of a run, and the last is the eighth.

| Stage | Fresh, before | Aged, before | Aged, after | Least, at 10 GB/s and 10 ns per random line |
|---|---|---|---|---|
| Beams that answered | 671 | 1,091 | 723 | 105: a mean width of 475, and 22 lines each |
| Beams that gave way to a scan | 27 | 116 | 17 | 0 |
| The newest 4,096 rows | 1 | 81 | 48 | 35 |
| The supplement's routing | 287 | 415 | 102 | 65: 770 KB |
| Its cells, and the rerank | 92 | 104 | 91 | About 20 |
| Scans, mostly for filters under 3% | 263 | 397 | 204 | About 60: a line per match |
| Audits | 166 | 192 | 161 | A sixteenth of a core |
| All | 1,521 | 2,454 | 1,385 | About 300 |
| Mean width | 436 | 550 | 475 | |

**Wrong guess:** I expected the unscreened rows and the dead slots to explain the aging. They are 3% and nothing measurable.

## Three causes

**One screening gave every k the margin of k = 10.** That rule protects a new topic (journal 205). It holds from the first screening with unusual rows until the next calibration, and this churn of an
unchanged distribution had set it, with no margin raised. A filter of 10% searches for about 100 nodes, whose own margin is far lower. An audited table now applies the rule only to a query with an extreme signal,
which is what identified the topic. A topic that only its edges identified is left to the audits and the supplement.

| Filter of 10% | Width | Truncated | Recall | Recall with 50% |
|---|---|---|---|---|
| Fresh | 1,027 | 17% | 0.985 | 0.981 |
| Aged, before | 1,884 to 1,916 | 93% | 0.993 | 0.987 |
| Aged, after | 948 to 1,019 | 15% | 0.979 to 0.982 | 0.972 to 0.975 |

So this gives up recall that the accident had added. Unfiltered queries have 0.989 either way. The rule's other half, the whole margin for a shard's share, cost them at most 4% and stays.
The recall suite's phase `new-topic`, with 200,000 rows of `shard` and `topic_sums`, a forced graph and seed 2160, had 0.962 as the lowest of 36 means. That was at k = 1, which the change does not affect.

**An audit class could scan forever.** In one run of four, 8.6% of the unfiltered queries began to scan instead of 1%, which raised their mean from about 1,900 to 3,029. By the code and the counters, a few misses had raised their margin
until its truncation exceeded the width that costs a scan. Such a search is abandoned, and so never audited, and only audits lowered the margin. Now an abandoned search lowers it too. It leaves the deficit alone, because
those searches are not a sample. In 22 further rounds, the mix's scans stayed at 14.1 to 15.1%, which are its selective filters.

Both changes together took the mean of ten rounds from 2,226 to 1,820, in two processes that ran at once.

**The routing codes were scattered.** One process switched between these variants every 250 queries. There are four means of 2,000 each.

| 771 groups of 16 cells | µs | |
|---|---|---|
| Two allocations per group, as before | 341 to 432 | |
| The same, touching the pages of 128 groups first, as in journal 1921 | No gain, in a separate pair of runs | Deleted. The profile's stalls at the first prefetch of a group had suggested TLB misses. |
| **One copy in a huge page** | 111 to 131 | The same cells are selected. |
| A copy of only the leading signs | 81 to 95, without a second stage | Its best 64 hold only 90% of the near cells and 96% of the wide ones. The best 256 hold 99.4%, but lie in up to a third of the groups for each of the two lists. |

The signs had been the plan. They cannot win, because a group's factors are as large as its signs. The copy has a revision per group. A search updates the groups that differ, in place, and reads the scattered
ones if another search holds the copy. Its results therefore do not depend on the copy. The cost of those updates under writes was not measured.

## What stands in the way

- **Beams are half of the mix, at 1.5 µs per node against 0.22.** Nine tenths of `expand_nodes` is spent at its prefetches, with records and lists in huge pages. That is this machine's memory under load, and I have
  no figure for an idle one. Only fewer nodes or fewer lines per node would help. The 13% of the beams that are truncated have about a third of the nodes.
- **A filter of 0.25% takes 560 µs,** and one of 2% 1,630. The fixed part, which includes listing a bitmap of 388 KB and reading the records, was not analyzed.
- **Audits stay urgent for about 40,000 queries** after a table is built. Journal 2161 avoids repeating that.
