# The onset of a flood, and callers that retry at once

## A flood

A limit started once a read had waited 125 ms, and then from a share of 100%. It now also starts after 30 ms if the flow's queued jobs would take 125 ms,
and from the share that this ratio implies. A pause of the node builds no such queue. A rule by the number of jobs alone would refuse a large tenant after a pause.

In the simulation of 12 times a node's capacity, the node received 7,806 of the flood's reads in the first second, instead of 30,767.

**On real processes it gained nothing measurable.** In `overload` on a 32-core virtual machine, the other tenants' p99 was 110 to 130 ms with it and 79 to 110 ms
without, in one run each, and none of their queries failed. The load generator lagged by 74 and 64 ms at 102,000 queries/s, so that run cannot show the
gate of 50 ms. The flood's goodput was higher, 55,800 in total against 36,200, but the runs also differ in replica choice and layout.

## Early retries

One node on one core gets HTTP queries at 60% of its capacity, and a burst of five times that for 1 s. Each caller retries a 429 after 10 ms. The
machine was loaded, and the capacity varied from 500 to 1,500 queries/s. The table has the answers per second in the 8 s after the burst, over the capacity.

| Router | Runs |
|---|---|
| Refuses at once | 27%, 25%, 20%; one further run recovered by itself in 1 s |
| Delays all frequent refusals by up to 250 ms | 52%; another recovered in 2 s |
| Delays the repeated refusal of one path and body until `Retry-After` | 41%, 28% |
| **The same, with 1, 2 and 4 s** | 46% |

The node's socket thread was saturated in the slow runs: a refusal costs about 150 µs, a fifth of an answer. A backlog of 3,000 callers therefore takes
half of the core even at one retry a second. The delay of all refusals was dropped although its figures are no worse, because it also delays callers that never
retry, and makes them open more connections.

**The problem is reduced, not solved:** with the last row, refusals continued 8 s after the burst. A router could instead keep an early retry and draw its rank again,
which costs about 1 µs. That needs a bound on the requests that it holds.
