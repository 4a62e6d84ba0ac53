# 048: Code widths and the record layout

## Problem

A record was 8 bytes of header and a 128-byte code, so it always spanned three cache lines. On an 8-core
AMD EPYC (Zen 5) virtual machine, prefetched random reads cost per line, not per record:

| Bytes | 64 | 128 | 136 | 392 | 776 |
|---|---|---|---|---|---|
| ns per read, two runs | 9.4, 9.0 | 15.4, 14.3 | 25.7, 21.4 | 43, 38 | 88, 75 |

## Options

`experiments/code-widths` searches one graph with each code, at the narrowest beam and the best rerank
depth that give recall 0.95. The codes have no header there, which is the best case for each. Cells are
µs per query in three alternating runs on that machine.

| Code | 1 M x 128-d | 300,000 x 384-d, all-MiniLM-L6-v2 | 500,000 x 768-d |
|---|---|---|---|
| 8 bits | 36, 37, 37 | 67, 63, 65 | 79, 77, 84 |
| 4 bits | 35, 31, 32 | 58, 57, 59 | 62, 60, 61 |
| 1 bit | 173, 173, 223 | 111, 112, 112 | 72, 68, 73 |
| 4 bits, then 8 | 32, 33, 38 | 57, 57, 60 | 60, 61, 60 |

One bit comes close only on the 768-d data, whose intrinsic dimension is no higher than that of the
128-d data. Four bits alone tie with the last row and would save half of the code memory. But their
error exceeds the distances within a tight cluster or beside an outlier dimension, and such a tenant
would have to rerank most of its rows. That case was reasoned about, not measured.

## Decision

One int8 code, stored as two planes of nibbles. A search traverses on the high plane, reads both for its
beam, and starts again on both if the error bound of the high plane is large against the distances.

The header had to fit into the same lines. The scale takes one bit from 16 high nibbles, and the kernel
computes the norm of the high plane from the nibbles. On a graph of 3 M rows, recall 0.95 took 1,395
distances with 8 bits, 1,447 with 4, 1,456 with 16 bits taken, and 1,502 with 32. The other fields take
one bit from 64 low nibbles. A row now takes 269 bytes instead of 277.

In the product, at the calibrated margin, alternating every 100 queries:

| Data | Both planes | High plane | Recall |
|---|---|---|---|
| 3 M x 128-d | 66.4 µs | 58.4 | 0.977, 0.974 |
| The same in 188 tenants | 34.4 | 32.6 | 0.990, 0.985 |
| 300,000 x 384-d, all-MiniLM-L6-v2 | 120.2 | 74.2 | 0.982, 0.981 |
| 500,000 x 768-d | 94.7 | 60.3 | 0.981, 0.981 |

From the first table I had expected much more at 128 dimensions. There, instructions cost more than
memory (journal 050), and with small tenants the gain is nil at equal recall.

## Costs

- Codes are padded to 128 components instead of 64, so a 64-d row grows by 56 bytes.
- The header bits raise the rounding error 1.7 times at 128 dimensions. I first kept the old error
  bound, and a test of exact scans lost a neighbor.
