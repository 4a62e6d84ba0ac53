# 038: Compressing or recomputing instead of sending

## Problem

On a slow link, time to serve is the snapshot's size over the link's rate. A third of a snapshot is
derived data, which the receiver could compute, and any of it might compress.

## Measurements

`experiments/transfer-encodings`, one run with 1 M x 128-d synthetic vectors, on 4 cores of an AMD
EPYC virtual machine that had other light load. Sizes and computation times are measured. Link times
are calculated, and assume that computation overlaps the transfer and that two donors encode.

| Data | Option | MB | Computation, s | 250 Mbit/s | 1 Gbit/s | 10 Gbit/s |
|---|---|---|---|---|---|---|
| Vectors | As stored | 512 | 0 | 16.4 | 4.10 | 0.41 |
| | LZ4 | 514 | 0.01 | 16.5 | 4.11 | 0.41 |
| | Zstandard, level 1 | 474 | 0.12 | 15.2 | 3.80 | 0.38 |
| | Byte planes, then Zstandard | 431 | 0.12 | 13.8 | 3.45 | 0.35 |
| Graph | As stored | 137 | 0 | 4.4 | 1.10 | 0.11 |
| | LZ4 | 117 | 0.03 | 3.8 | 0.94 | 0.09 |
| | Zstandard | 89 | 0.06 | 2.9 | 0.72 | 0.07 |
| | Byte planes, then Zstandard | 74 | 0.05 | 2.4 | 0.60 | 0.06 |
| | Recomputed | 0 | 48.6 | 48.6 | 48.6 | 48.6 |
| Codes | As stored | 136 | 0 | 4.4 | 1.09 | 0.11 |
| | Best codec | 127 | 0.05 | 4.1 | 1.02 | 0.10 |
| | Recomputed (three loads: 0.22 to 0.34 s) | 0 | 0.25 | 0.25 | 0.25 | 0.25 |

- **Sending the graph always wins,** down to about 23 Mbit/s per receiver.
- **Recomputing the codes wins below about 4 Gbit/s** per receiver, and removes 17% of the bytes.
- **LZ4 does nothing for floats.** Separating the exponent bytes first lets Zstandard remove 19% of
  all bytes, for up to 1.8 CPU-seconds per million rows on donors that are answering queries. Above
  about 12 Gbit/s the disk is the limit (037), and it must write the uncompressed bytes.

## Decision

Files are sent as stored. That is the fastest where the disk is the limit, and it takes the least
CPU from the surviving replicas.

It is not the fastest on a slow link. Both techniques together would send 505 MB instead of 785 MB,
and shorten a rack's recovery by about a third. Neither is in the product yet:

- Compression needs a measurement of its effect on query latency, and paced transfers are already
  costly in CPU (036). A small pacing window would be the signal to turn it on.
- Omitting the codes needs a third class of file in the manifest. Today a missing derived file counts
  as damage, and a restart would fetch another snapshot to replace it.
