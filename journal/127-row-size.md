# 127: Smaller item records and row numbers

## Problem

A node held 1.69 to 1.74 times its raw vectors, against a goal of 1.7. The sketches of journal 116 add
16 bytes per row, or 0.03.

**One tenant now meets the goal. With 188 tenants it is still missed.**

## Changes

The gains are computed from the layouts, for 3,000,000 rows with consecutive numeric ids.

| Change | Bytes per row |
|---|---|
| A sealed segment stores each word of a record as its difference from the segment's least, in whole bytes | 20; 14 with random 64-bit ids |
| The index keeps the high word of a row number only once one is not zero | 4 |
| The log cache is 8 MiB instead of 16 | 3 |

Journal 093 had proposed item records of 20 bytes. Packing saves five times as much and limits no value.
A packed record is read with three unaligned loads, and in place from a file. Its cost for a query, and
that of the smaller log cache for a follower, were not measured alone.

## Result

`raftvec-bench search`, three nodes on an 8-core AMD EPYC virtual machine, one run each:

| Build | Tenants | Ratio on the three nodes |
|---|---|---|
| Packed records, without sketches | 1 | 1.681 to 1.689 |
| Packed records and sketches | 188 | 1.726 to 1.739 |
| All three changes and sketches | 1 | 1.674 to 1.678 |

By the layouts, all three changes would give 1.72 with 188 tenants.

## Where the rest is

The first row is 0.03 higher than I had computed. In a later run with queries during the load, about
50 MiB were in blocks of the sizes of search buffers, which each thread kept from its widest search.
Wide buffers are now freed.

I had suspected the change masks that a save keeps until the next one. Backtraces of all live blocks
over 250 KB, with 188 tenants, showed none of them: 16 MiB were the log cache, 4 search buffers, and 4 others.

These remain, and none was built:

| Option | MiB with 188 tenants | Drawback |
|---|---|---|
| Sampled queries as 16-bit values | 10 | It distorts queries that share a large offset. |
| Index chunks that grow by 1/32 | 8 | Searches read a directory twice as large. |
| An id map that is 68 to 85% full | 3 | A miss takes up to 22 probes instead of 13. |
