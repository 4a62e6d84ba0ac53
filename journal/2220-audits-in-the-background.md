# 2220: A large table's audits run in the background

**Problem.** On 144 machines, the largest tenant had a p99 of 75 to 97 ms, and scans of cells took four times the beams' CPU on its nodes (journal 2101). Nobody knew which queries scanned.
**They were audits.** They now leave the query, which lowers the p99 of a request's CPU time from 17 to 6 ms. The first minute after a build keeps its p99, and the total CPU time is unchanged.

## Method

A temporary variant of the recall suite loaded one saved table: 3.9 M rows of the 15,600 topics of that tenant. It sent rounds of 10,000 queries of the deployment's mix for one of four shards, after 3,000 replacements
each, and ran maintenance between the queries. The audit budget saw 170 queries/s, about one replica's share, so a round stands for a minute. Filters were ready bitmaps. Timers took the thread's CPU time.

The machine was a 32-core Xeon virtual machine at a load of 50 to 200. Both builds ran at once, optimized but with debug assertions. **Trust the shares and ratios.** The table was not aged, as the one of journal 2101 was not.

## What a query costs

| Path, before the change | Each, ms | Queries in minute 1, % | In minute 2 | Part of the mean in minute 2, µs |
|---|---|---|---|---|
| A beam, and the supplement of 0.2 ms | 0.7 | 69.3 | 71.6 | 512 |
| A truncated beam | 2.7 | 4.0 | 9.6 | 265 |
| A scan of the matches of a filter under 3% | 1.6 | 13.3 | 13.7 | 220 |
| **A trusted beam, audited by the cells** | 16 to 20 | 7.6 | 2.8 | 489 |
| **The same by a filter's matches** | 7 to 11 | 2.5 | 1.7 | 170 |
| A truncated beam of an unverified or failing class, and its scan | 10 to 21 | 2.9 | 0.5 | 90 |
| The four scans that measure the cells' cost for each class | 13 | 0.4 | 0 | 0 |

The budget is a share of the time, and a replica of this tenant has few queries. A third of a core is therefore a tenth of them. Even the routine sixteenth is about 2%, and a query waits for four shards.

**Wrong guesses.** The unlinked and unscreened rows cost 20 to 40 µs. Most classes do not stay urgent: after four minutes, 24 of 35 were routine, and most others had seen few queries.

## Decision

Journal 1900 rejected background audits for two reasons.

| Objection | Answer |
|---|---|
| A filter cannot outlive its request. | The query copies a bitmap of the searchable slots that match, 0.5 MB here. A filter that payload indexes do not decide keeps the audit in the query. |
| Background work stops at the highest load. | While eight audits wait, queries run the routine ones themselves, as they did when they were late. |

The bitmap also excludes later writes. Without it, a client that inserts each vector after searching for its duplicates would make every audit a miss. A result that was deleted meanwhile stays among the expected ones.

The audited query no longer gets the scan's results. That matters where nearly all queries are audited, so a process with under 20 graph searches a second, and a scan that is expected to take under 1 ms, keep the old way.
A table of that size also assumes the model's cost for its cells until a scan has measured it.

| Minute | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Mean in the query, µs: before; after | 2,790; 1,457 | 1,755; 1,200 | 1,614; 1,221 | 1,564; 1,138 |
| p99, ms | 19.6; 17.4 | 18.0; 6.4 | 17.3; 6.8 | 17.3; 6.2 |
| In the background afterwards, µs per query | 1,273 | 565 | 366 | 360 |

Those figures lack the assumed cost. By itself, it removed the 36 scans of the first queries. The recall of 1,015 unfiltered queries was 0.995 before and 0.994 after, and the lowest for a filter 0.972 and 0.975.

Two real nodes ran `scale` at once, one with each build: two cores each, one tenant of 1.3 M rows, 200 queries/s, 100 writes/s and a backfill. It is one pair, without link-time optimization, and two profiles were taken during it.

| Periods of 40 s | 1 | 2 | 3 |
|---|---|---|---|
| p99 of the latency, ms: before; after | 17; 12 | 14; 9 | 12; 7 |
| Busy cores | 0.48; 0.49 | 0.42; 0.45 | 0.41; 0.41 |

Both were valid, with a recall of 0.994 to 0.997. The scans of cells had moved from the runtime's threads to the index's.

The recall suite ran the mix at sizes that defer audits, with unused seeds. `shard` with 900,000 rows, fresh and after 20% replacements, had 0.976 as the lowest of 78 means of 500 ordinary, rare or foreign queries.
`languages` and `subjects` with 760,000 rows had 0.983 as the lowest of 65 means of 300. Those include journal 2200's change, with which the table of 3.9 M rows had 1,512, 1,141 and 1,175 µs in its first three minutes.

## Rejected

| Option | Result |
|---|---|
| Prefetch a selective filter's sketches into L2, as journal 1921 does for cells | 3 to 6% faster, alternating by query in one process. One prefetch instead of a loop for each gained up to 4%. Both are near the noise. |
| The same for a beam's records | 7 to 8% slower |
| Audit the near cells and a weighted sample of the others | Not built. With a sample of an eighth, a class that always fails in one distant cell would pass its 13 audits with a probability of 18%. |
| One pass over the sketches for several waiting audits | Not built. Each query orders the cells differently, and it would save only background time. |
| Packed centroids and headers for tables of under 100,000 rows | Not built. In a profile of 20,000 and 90,000 rows, listing the visits was under a tenth of a search, and the sketches' kernel about half. |

## What stands in the way

- **Unverified truncated beams scan in the query,** since nothing else backs their recall (journal 1901). They are 2.5 to 3% of the first minute's requests, and 0.5% later, in the most distant classes, which miss over 4% or are rare.
  Their kind's mean is under 1 ms, so they may run on a thread that serves sockets.
- **A scan takes 4 ns per row here,** of which about 60% is reading 78 MB of sketches on one core.
- **The mean of 1.2 ms** is twice the budget of journal 2100: 0.65 for beams, 0.2 for the supplement and 0.2 for selective filters.
