# 030: Replay speed

## Problem

The goal is 1,000,000 operations/s, compaction included. Journal 004 measured 90,000 to 340,000.
**The goal is missed: replay now runs at 380,000 to 470,000 operations/s.**

## Measurements

`measure_shard DIRECTORY insert replay replay replay` on 4 cores of the machine in journal 029:
3,000,000 x 128-d, entries of 20 operations, 80% upserts, half of the ids uniform and half Zipf,
1,000 entries in a call. Compaction starts near the end of the first million. No index maintenance
runs, so the index grows by a slot for each upsert. Thousands of operations/s, three alternating
runs; each row adds to the one above.

| Change | Insert | First million | Third million |
|---|---|---|---|
| None | 532, 316, 297 | 224, 179, 155 | 188, 151, 180 |
| Rank bitmaps, implicit columns, no atomic operation for each append, smaller segments | 296, 356, 318 | 218, 216, 168 | 215, 246, 220 |
| Prefetching an entry's replaced rows | 342, 338, 353 | 213, 213, 221 | 296, 240, 309 |
| Decoding, quantization and page faults on other threads; integer sort keys | 714, 650, 728 | 511, 438, 473 | 387, 314, 358 |
| Compacted vectors copied on other threads | 698, 656, 665 | 473, 453, 430 | 377, 429, 446 |

The fourth row also includes the index's change to incremental saves.

With one entry in each call, the rate in the second million rose from 145,000 to 279,000 and the
median call fell from 97 to 58 µs (one run each). The p99 stayed at 0.2 ms. The longest call did not
improve, at 62 and 73 ms; its cause was not identified.

## Determinism

One thread makes every decision and every change to the rows. The other threads compute pure
functions of its input or output. A test applies 3,000 random entries singly and as one batch, and
compares results, digests and files. Journal 004 rejected background compaction because its result
needs a log position. Selecting the rows in apply and deferring only the copy avoids that: a reader
that arrives first does the copy itself.

## Distance to the roofline

- **New memory.** An upsert needs about 800 new bytes in rows and index. At the 0.86 GB/s that four
  threads touch here, that alone would use all four cores at 1,300,000 operations/s.
- **Lookups.** We guessed that prefetching would hide the chain of id map, item row and vector row.
  It gained about 25% once compaction runs, and the prefetch pass itself still took about 0.6 µs for
  each operation. TLB misses under nested paging are the likely cause.
- **The indexing thread** took 1.5 µs for each operation, so it would be the next limit, at 660,000.

Reaching the goal would need lookups on several threads and parallel quantization. Neither was built.
