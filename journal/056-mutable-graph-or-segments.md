# 056: One mutable graph, or immutable segments

## Problem

A mutable graph needs sweeps, anchors and edge deltas (journals 006, 027, 053), and loses quality under
churn (055). Immutable segments need none of that: each is built once, saved once and merged later.

## Experiment

`experiments/graph-segments` runs both on the product's index. A segment is sealed at 16,384 rows, four
of one size are merged, and one with 25% dead rows is rebuilt. Merges use bulk linking. A query
searches every segment.

500,000 x 128-d with 500,000 random replacements and a save every 10,000. Three pairs of simultaneous
runs on an 8-core AMD EPYC virtual machine:

| | Mutable | Segments |
|---|---|---|
| Graphs per query | 1 | 5.9 |
| CPU-µs per query | 33, 34, 34 | 165, 169, 165 |
| Recall | 0.979, 0.976, 0.978 | 0.991, 0.992, 0.991 |
| CPU-µs per replacement | 142, 138, 138 | 285, 277, 285 |
| Index bytes written per replacement | 2,019, 1,987, 2,019 | 1,213 each time |

## Decision

The mutable graph stays. Search cost grows so slowly with size that six graphs cost five times one.
The segments' recall is higher than needed, because each is calibrated alone, and a bound shared
between their searches would recover part of the difference. That was not built.

Bulk linking was expected to make merges cheaper than repair. But it saves less than half per row,
and each row is linked several times.

Segments write 40% fewer index bytes. They would suit a shard whose disk writes limit it and which has
few queries.
