# 082: Attempts to reduce the cost of recall

Journal 081 left ordinary queries 1.4 to 2.9 times as expensive as before. None of the options below
removes much of that without lowering some kind's recall, so the code is unchanged.

## Method

I added counters to a copy of the index. Figures are distances per ordinary query at k = 10, with
expansions in parentheses. They include entry points, the distance ratio, mirror searches and scans.
Nothing was timed. Each data set has one graph, and exact neighbors for 2,000 ordinary queries and for
1,000 each of eight kinds: stored rows, means of two and of three stored rows, means of two and of eight
new vectors, other topics, noisy rows and isotropic vectors. MiniLM has 300,000 rows.

*Replayed* results record each search at 24 margins, and fit the cheapest margin profile to those same
queries. Differences under 3% are noise. The records end at width 2,500, too early for isotropic queries
on 3 M rows, so fits at that size and for shards ignore that kind. *Calibrated* results use the index's
own calibration, with several seeds.

## Where the cost is

| | 10,000 rows | 100,000 | 500,000 | 3 M | MiniLM |
|---|---|---|---|---|---|
| Now | 861 (39) | 1,224 (49) | 1,845 (68) | 4,019 (145) | 2,613 (104) |
| Recall of ordinary queries | 0.985 | 0.981 | 0.980 | 0.979 | 0.986 |
| A constant margin with that recall, ignoring the other kinds | 442 (26) | 643 (30) | 1,013 (42) | 2,240 (88) | 1,607 (72) |
| Added by the distance ratio | 173 | 176 | 178 | 179 | 179 |
| Added by mirror searches | 234 | 358 | 494 | 781 | 582 |
| The remainder, added by wider margins | 12 | 47 | 160 | 819 | 245 |
| Mirror searches per query | 0.49 | 0.51 | 0.54 | 0.60 | 0.67 |

Small tables do pay plain overhead. The threshold for a mirror search, 1.2, is about the *median* ratio
of ordinary queries, whose recall it raises by at most 0.003. But means of two stored rows have the same
ratios: at 3 M rows a tenth of them are under 1.29, and a tenth of the ordinary queries are over 1.69.

## Mirror searches and further starts

Replayed, with margins that keep every kind within 0.002 of its present recall, or at 0.995.

| | 10,000 | 100,000 | 500,000 | 3 M | MiniLM |
|---|---|---|---|---|---|
| Unchanged | 855 (39) | 1,224 (48) | 1,893 (70) | 4,154 (148) | 2,558 (100) |
| Mirror search for every query | 1,077 (50) | 1,550 (62) | 2,293 (83) | | |
| From ratio 1.35 | 730 (34) | 1,046 (44) | 1,676 (66) | | 2,356 (95) |
| From 1.5 | 683 (33) | 992 (44) | 1,643 (68) | 3,753 (144) | 2,530 (108) |
| Never | 694 (36) | 1,027 (49) | 1,619 (70) | 3,855 (158) | 3,761 (176) |
| From 1.5, or if the nearest distance is under 0.7 of the mean | 692 (33) | 990 (43) | 1,628 (66) | | |
| With width 4 instead of 16 | 780 (35) | 1,091 (42) | 1,749 (65) | 3,925 (140) | 2,607 (105) |
| Aborted if its greedy descent ends at a visited node | 758 (34) | 1,144 (46) | 1,818 (68) | | |
| From 1.5, and four further starts | 1,312 (56) | 1,958 (77) | 2,659 (101) | | |
| The same, with those starts only from ratio 1.3 | 829 (37) | 1,242 (51) | 1,925 (76) | 4,040 (153) | 2,967 (123) |
| Never, and eight further starts from 1.3 | 832 (39) | 1,356 (56) | 2,091 (83) | | |

A further start is a separate search of width 2, from a near entry point that is farther from the other
starts than from the query. A wider beam is cheaper, except on 3,600 separate clusters. There the starts
raised means of three from 0.960 to 0.975, and ordinary queries did not pay. Those clusters also need the
mirror search: means of two new vectors had 0.970 with it, 0.907 with width 4 and 0.740 without.

A higher threshold looked best, so I calibrated it with four seeds (three at 3 M rows). Cells are the
mean distances, and the recall of means of two stored rows.

| Threshold | 1.2 | 1.35 | 1.5 |
|---|---|---|---|
| 10,000 rows | 886, 0.979 | 741, 0.976 | 817, 0.975 |
| 100,000 | 1,289, 0.976 | 1,128, 0.973 | 1,086, 0.971 |
| 500,000 | 1,875, 0.962 | 1,640, 0.956 | 1,593, 0.957 |
| 3 M | 4,222, 0.965 | 3,981, 0.962 | |
| MiniLM | 2,515, 0.992 | 2,342, 0.989 | 2,426, 0.988 |
| 600 clusters, noise 0.9 times the centers' norm | 869, 1.000 | 861, 0.995 | 861, 0.965 |
| 600 clusters, 1.2 | 1,821, 0.977 | 1,653, 0.984 | 1,650, 0.984 |
| 90 clusters, 0.9 | 1,487, 0.999 | 1,460, 0.995 | 1,472, 0.990 |
| 90 clusters, 1.3 | 1,742, 0.969 | 1,823, 0.974 | 1,824, 0.974 |

On the first five sets, 1.35 saves 6 to 16%, but that kind loses 0.003 to 0.006, and one seed had 0.952.
At 10,000 rows, k = 1 also went from 2,307 distances to 3,718, and k = 40 from 1,446 to 1,665. Rejected.

## Difficulty signals

Replayed, with every kind at 0.97 or within 0.002 of its present recall. The second group decides again
after every 11% of margin. It stops when a Poisson regression on the margin and the signals predicts a low
loss. Each half of the queries uses the model of the other half. Every row is charged for the present
ratio, and not for its own signals.

| Signal | 100,000 | 500,000 | 3 M | MiniLM |
|---|---|---|---|---|
| Ratio from six nodes, as now | 1,218 | 1,843 | 4,119 | 2,581 |
| From one | 1,326 | 2,061 | 4,789 | 2,721 |
| From three | 1,250 | 1,912 | 4,269 | 2,597 |
| From twelve | 1,204 | 1,808 | 4,033 | 2,496 |
| Distance from the nearest nodes | 1,296 | 2,063 | 4,692 | 2,637 |
| Distances among the nearest ten | 1,409 | 2,318 | 5,015 | 2,785 |
| Edges from the beam into the nearest ten | 1,352 | 2,050 | 4,788 | 2,789 |
| *Deciding again:* the first ratio | 1,207 | 1,857 | 4,194 | 2,532 |
| The ratio after convergence | 1,217 | 1,866 | 4,168 | 2,544 |
| Ratio, and the nodes that the mirror search added | 1,213 | 1,878 | 4,244 | 2,637 |
| Ratio, and changes of the nearest ten | 1,205 | 1,856 | 4,165 | 2,469 |
| Ratio, and edges into the nearest ten | 1,191 | 1,798 | 4,004 | 2,519 |
| Ratio, and results with few such edges | 1,184 | 1,819 | 3,973 | 2,533 |
| Ratio, and distances among the nearest ten | 1,188 | 1,817 | 4,086 | 2,531 |
| Ratio, and the nearest distance over the mean | 1,218 | 1,900 | 4,593 | 3,251 |
| Twelve signals | 1,219 | 1,817 | 3,988 | 3,221 |
| Twelve signals, gradient-boosted trees | 1,223 | 1,799 | 3,876 | 2,443 |

Journal 081 expected much from a better signal, but even the trees gain at most 6%. A node of the ratio
costs 29 distances, so three nodes instead of six save 5% at 100,000 rows and lose 1% at 3 M.

## Edges

On 500,000 rows. New edges use only vacant words, of which a list has four on average.

| | Build distances per row | Added edges per row | Means of two, same margins | Replayed at equal recall |
|---|---|---|---|---|
| Unchanged | | | 0.963 | 1,893 (70) |
| Linking every node again by a full search | 2,397 | | 0.967 | 1,827 (65) |
| Between topics: the nearest candidates beyond two hops | 2,078 | 2.9 | 0.967 | 1,966 (67) |
| The nearest candidates without an edge | 2,053 | 2.9 | 0.967 | 1,927 (67) |
| From found to missed results of 150,000 probes | 1,544 | 0.5 | 0.965 | 1,894 (67) |

## A tenant on 16 shards

Ids are hashed, so a shard's j-th nearest row is in the merged result about as often as a binomial count
of k trials with probability 1/16 reaches j. Weighting ranks by that estimates merged recall from one
shard. On three shards of 3 M rows, it was within 0.004 of the recall of the tenant's exact neighbors, at
the present margins. The tables use this estimate, and local searches for ten rows.

| Replayed, every kind at 0.97 | Shards of 187,500 rows (mean of three) | A shard of 3 M rows, of 48 M |
|---|---|---|
| Now (calibrated; local recall 0.98, merged 0.987 or more) | 2,526 (97) | 12,217 (476) |
| Local recall | 2,304 (84) | 9,941 (367) |
| Merged recall, k = 40 | 2,059 (72) | 8,122 (287) |
| Merged recall, k = 10 | 1,982 (68) | 7,751 (272) |

Merging itself is thus worth 11 to 14% on small shards and 18 to 22% on large ones. The rest of the gap
is the reserve of the calibration. The large shard costs three times as much as a whole tenant of its
size, because it has 16 times the topics, with a sixteenth of the rows of each.

| Calibrated, two seeds | 187,500 rows | 3 M rows | Lowest merged recall of a kind |
|---|---|---|---|
| Unchanged | 2,444, 2,614 | 13,183, 12,123 | 0.978 |
| Rank weights for k = 10 | 2,520, 3,198 | 15,009, 16,986 | 0.984 |
| For k = 40 | 2,484, 2,754 | 22,528, 13,410 | 0.982 |
| For k = 40, four times the probes | 2,295, 2,369 | 14,982, 13,240 | 0.941 (100 isotropic queries) |
| For k = 40, without the groups of hard rows | 2,480, 2,741 | 15,815, 13,496 | 0.982 |
| No weights, 15 of 16 summed rows absent | 2,299, 2,377 | 12,659, 10,704 | 0.977 |
| Weights for k = 10, those rows absent | 2,212, 2,217 | 8,716, 9,430 | 0.968 |
| Weights for k = 40, those rows absent | 2,093, 2,229 | 19,697, 10,216 | 0.973 |

The weights alone made searches *more* expensive. I suspected the confidence bound and then the hard
rows, wrongly. A probe's summed rows are all in its own shard, where they take the ranks with the greatest
weights. Those of a real query are mostly in other shards. With probes that model this, k = 10 saves 12%
and 28%. I did not find the cause of the one expensive fit at k = 40.

Asking a shard for fewer rows saves no distances. A search for five took 2,788 and 13,085, which is 10%
and 7% *more* than one for ten: it has the same least width, and a margin between those for 1 and 10.

With all 16 shards built and exact neighbors, the lowest merged recall of any kind is now 0.992, on MiniLM
and on 800,000 rows in 600 clusters.

## What is worth building

1. A calibration for merged recall, with both the weights and the absent rows. The index would need the
   shard count and the merged k, and the fit must first be made stable.
2. A stored radius for each node. It would remove the ratio's distances at equal recall: 20% of the count
   at 10,000 rows and 4% at 3 M. Those records are in the cache, so the time saved is less, and every
   change of an edge list would have to update the radius. This is derived from the first table, not built.
