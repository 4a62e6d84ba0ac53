# 116: A first scan stage of one bit per component

## Problem

A scan read one cache line for each row and 128 dimensions. A filter that matches 2% of 1 M rows took
400 µs, and 500,000 isotropic rows took 5 to 11 ms, which made all their recovery runs invalid.

## Prototype

In NumPy I tried RaBitQ's scheme first: all signs, a correction factor for each row, and a 4-bit query.
Cells are the rows whose bound is within the true k-th distance, and the recall, for 100 queries.

| Data | k | 2 deviations | 2.5 | 3 |
|---|---|---|---|---|
| Reference, 10,000 rows | 10 | 195; 0.994 | 261; 0.999 | 333; 1.000 |
| 20,000, as 2% of 1 M | 40 | 544; 0.991 | 785; 0.998 | 1,088; 1.000 |
| 100,000, six for each topic | 9 | 642; 0.998 | 1,046; 1.000 | 1,628; 1.000 |
| Isotropic, 200,000 | 10 | 6,208; 0.986 | 11,506; 0.994 | 19,770; 0.999 |
| MiniLM, 50,000 | 10 | 93; 0.996 | 144; 1.000 | 220; 1.000 |
| 20 tight clusters of 1,000 | 10 | 997; 1.000 | 997; 1.000 | 997; 1.000 |
| An outlier dimension, 20,000 | 10 | 1,282; 0.998 | 1,485; 1.000 | 1,670; 1.000 |

I chose three deviations. A scan is the fallback for hard queries, and no calibration checks it.

## Design

- **No factor for each row.** Dividing by the query's total weight instead is also exact for equal
  directions. The estimate is then a weighted Hamming distance.
- **Weights of two bits.** In a simulation, three bits lowered the deviation only from 0.074 to 0.070
  at a cosine of 0.5. The 99.85% quantile of the error was 0.24 to 0.25 times the sine of the angle for
  cosines from -0.3 to 0.8, so the bound is a Wilson score interval.
- **16 bytes, not 20.** The norm replaces the 16 signs that the record's header blurs anyway. By
  calculation that widens the bound by 18%, but no sketch crosses a cache line.
- **Row by row,** not transposed, so that a selective filter reads only its matches' lines.
- **Not saved.** A sketch is a function of the record. The files and transfers do not grow, and
  maintenance computes the sketches first after a load.
- **Lowest bounds first.** Slots wait with their bounds, and their codes are read in rounds. The threshold
  is nearly final after the first, which also replaces the shortlist of journal 065.
- **Correlated errors.** The rows of a tight cluster have the same signs, so one query in several hundred
  would see all their bounds too high. The cutoff is therefore at least the median estimate for the results.
  Without that, the test of such a cluster fails.

## Result

One thread of a 32-core AMD EPYC (Zen 5) virtual machine, whose other cores were compiling. Times varied
by 50% between processes. Unfiltered scans at k = 10, µs, three alternating runs:

| Data | Codes only | With sketches | Recall |
|---|---|---|---|
| Reference, 10,000 x 128-d | 109, 123, 112 | 60, 52, 51 | 1.000 |
| Reference, 20,000 x 768-d | 562, 916, 678 | 126, 180, 191 | 1.000 |
| MiniLM, 50,000 x 384-d | 781, 822, 716 | 251, 237, 266 | 0.9995 |
| Isotropic, 500,000 x 128-d | 5,058, 5,635, 5,503 | 3,342, 2,501, 3,289 | 0.999 |
| Two tight clusters, 20,000 x 128-d | 258, 268, 261 | 288, 310, 315 | 1.000 |

At k = 40, 200,000 isotropic rows gained only from 2,661 to 2,318 in one run.

Forced scans of 1 M rows with 62 for each topic, with payloads, in one build. Median µs of 300 queries:

| Matches | k | Codes only | With sketches |
|---|---|---|---|
| 0.5% | 9 | 168, 154, 104 | 90, 137, 137 |
| 2% | 9 | 382, 365, 240 | 170, 254, 244 |
| 10% | 9 | 1,718, 1,502, 991 | 602, 755, 726 |
| 0.5% | 40 | 233, 238, 239 | 186, 174, 206 |
| 2% | 40 | 468, 479, 476 | 339, 313, 386 |
| 10% | 40 | 1,411, 1,778, 1,982 | 946, 829, 806 |
| All (one run) | 9 | 8,925 | 1,743 |

`restart` and `empty-disk` with `--isotropic --rows 500000` were valid in two runs each, with a query p99
of 11 to 33 ms. That build had other changes too. The cost is 16 bytes per row, 3% of a 128-d vector.

## Wrong guesses

I had expected 0.5 ms for the isotropic rows, 100 µs at 2%, and 10 µs for 10,000 rows.

- **16 MB of sketches do not seem to stay in a shared L3 cache.** At 2% a match costs 5 ns, and at 10% the
  kernel passes over the column at 35 GB/s. Prefetch distances from 32 to 256 slots made no visible
  difference. The kernel is 36% of a query at 2%, and half at 10%. The rest is bitmaps, codes and results.
- **One bit excludes little among isotropic rows.** An early version read 17% of their codes.
- **A dense scan costs 1 to 2 ns per sketch,** not 0.3. Four loads for 16 adjacent slots gave 389, 623 and
  422 µs for 300,000 rows against 546, 419 and 648, which is within the noise, so I removed that case.
  Splitting the kernel into three loops changed nothing measurable either. A quadratic in place of the
  square root was not timed by itself.
- **Listing a bitmap word by word** with `vpcompressb` was 16% of a query at 2%. Removing its zero bytes first
  made it 7%.

The AVX2 kernel took 994 µs for those 300,000 rows, and the portable one 5,200, without a population count
instruction. Both ran with the AVX-512 kernel for codes.

Not tried: one pass over the sketches for several queries, and slots in order of cluster.
