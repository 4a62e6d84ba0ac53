# Cache misses of the sparse search

These changes were measured, but are not in the product, and have not run its tests.

In a profile of `measure 200000 1` of `raftvec-sparse`, finding terms took over half of the queries' time. A query of six terms makes 192 lookups in 32 segments, each a chain of
about eight dependent cache misses. At an assumed 100 ns a miss that is 150 µs, and the statistics took 139 to 240 µs.

The figures are CPU time in µs, with thin LTO. The builds of one table ran at once, each on its own core of a busy 32-core virtual machine. Each row includes those above it.

| Change | Statistics | Statistics and top 10 |
|---|---|---|
| None | 240, 139 | 529, 377 |
| Buckets of equal width instead of sampled terms | 174, 181 | 432, 413 |
| Each step of a lookup for eight terms before the next step | 87, 71 | 326, 301 |

| Change | Segments | Statistics | Statistics and top 10 |
|---|---|---|---|
| None | 32 | 168, 178, 185 | 423, 443, 422 |
| Both changes above | 32 | 68, 74, 80 | 287, 280, 317 |
| A merge at twice the first segment's size, if no further segment fits | 22 | 48, 46, 63 | 233, 237, 281 |
| Probing each optional list for all candidates before the next list | 22 | 51, 53, 60 | 228, 264, 268 |

The buckets gain nothing measurable by themselves, but make the steps of a lookup few and equal. The last change was a wrong guess: loads of values were the hottest
instructions of the probes, but overlapping them gained nothing. Without it, a query takes 34 to 46% less time, and writes take the same within the noise.
