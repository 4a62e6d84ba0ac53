# 085: Filters as bitmaps

## Problem

A third of production queries filter, and they cost several times as much as the others. A profile of
two-core nodes showed the tests of a conjunction's second key on top. An index listed its matches in
order of value, so those tests and the scan of the codes both read memory at random.

## Changes

- **A bitmap for each condition and block.** An index stores the rows of 16 prefixes of its postings. A
  range is the XOR of two of them and of the postings near its ends, which average 1/32 of the block.
  That adds up to 2 bytes for each row. Conjunctions are ANDs, and matches come out in address order.
- **A bitmap of the searchable slots.** Reading their state bytes was 13% of a scan. This is 2%.
- **Prefetched tests** for the nodes of a beam. They fell from 3.7% of a server profile to 1.1%, in a build
  that also had the search of journal 086.
- **Counts** take the population count of the bitmap.
- **No thread handoff** for an indexed filter on a large tenant, **shared buffers** for payloads, and
  **reuse of the previous block's dictionary search**. None of these three had a gain that stood out from
  the noise by itself.

## Result

An 8-core AMD EPYC VM on a busy host. The later builds also have the recall fix of journal 080, which
made graph searches 1.7 times as expensive (first row) and hides part of the gain.

`measure_filters DIRECTORY --row-count 1000000`, k = 40, three alternating runs, µs. The later build
still had two-hop searches, so filters of about 10% are left out.

| Filter | Query before | After | Count before (one run) | After |
|---|---|---|---|---|
| None | 77, 92, 77 | 129, 144, 155 | | |
| Range, 50% | 187, 188, 192 | 170, 203, 229 | 545 | 98 |
| Keyword, 25% | 240, 261, 195 | 383, 326, 373 | 173 | 35 |
| Range, 3% | 465, 654, 742 | 593, 585, 548 | 69 | 69 |
| Range, 1% | 231, 277, 223 | 335, 269, 289 | 23 | 66 |
| Range, 0.1% | 112, 87, 101 | 95, 117, 100 | 15 | 41 |
| Keyword, 0.001% | 81, 78, 76 | 119, 107, 105 | 112 | 129 |
| 25% and 4% | 541, 383, 705 | 382, 316, 313 | 166 | 136 |
| 1% or 1% | 604, 638, 745 | 605, 603, 524 | 306 | 155 |

Conjunctions and broad counts gain. A narrow filter on one key loses about 30 µs for each million rows,
because its bitmaps are cleared and listed whatever they hold.

`raftvec-bench search --payloads --rows 1000000 --phase-s 7` took 385, 379 and 354 µs of server CPU for
each query before, at recall 0.976. With this and everything else that changed meanwhile, it took 298,
378 and 387, at recall 0.980 to 0.987.

## Roofline, and a wrong guess

I expected address order to cut a scanned match from 9 ns of memory time to 4. It changed nothing. At 2%
the matches are 6 KB apart, so each probably needs its own address translation, in any order.

| Variant at 2% | µs, three alternating runs |
|---|---|
| Batches of 128, as they are | 402, 403, 443 |
| Batches of 64; 32; 16 | 404 to 422; 418 to 453; 495 to 540 |
| Non-temporal prefetches | 402, 398, 366 |
| Prefetches into L2; none | 690 to 909; 852 to 902 |

At 9 ns a line, 2% of 1,000,000 rows needs 180 µs, and the query takes about twice that. From 0.1% down,
the 40 results and the bitmaps dominate. At 10% a beam reads an estimated 8,000 lines, or 70 µs, and takes
400 to 800, the same ratio as without a filter. A large gain has to read less. Journal 086 tried one way.
A cluster number for each slot, to skip the matches far from the query, was not tried.
