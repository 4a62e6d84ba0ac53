# Replica choice by reported queue delay

## Problem

A router measured each replica's latency by itself. With 48 shards and 8 routers, a replica gives one router about 50 samples a second, and its
mean was smoothed by the requests in flight to the whole node. A read also joined any open batch, however slow that node was.

## Options

Each response carries the node's mean wait of the last 10 ms. The test `slow_node_gets_only_the_reads_that_it_answers_in_time` simulates 8 routers, 48 shards and
three nodes at 87% load, one of them five times slower. Three runs each; all rows smooth by the replica's own requests in flight.

| Choice | p99 without batches, ms | With batches of 5 ms | Attempts for each read, with batches |
|---|---|---|---|
| Measured latency; any batch is joined | 9 | 23–24 | 1.08–1.09 |
| Only a batch within 3 ms of the best replica | 9 | 23 | 1.07–1.08 |
| Plus the last report, halving every 50 ms | 9–10 | **128–154** | 1.13–1.15 |
| **Plus the usual delay for each own request in flight** | 5 | 11–13 | 1.00 |

I expected the report to be enough. It made things worse, probably because it decays in all routers together, and each then commits a whole batch to the slow node
before the next report. The last row learns C3's product of clients and service time, as the mean report over the mean number of own requests in flight.

## Real processes

`overload` on a 32-core virtual machine, one run each: 26,900 queries/s were valid, with a worst shard's p99 of 44 ms. With the reports, write admission and the
early limit of [1643](1643-floods-and-retries.md) switched off, 4,445 queries failed at that rate. The two runs had 58 and 54 shards, so this does not isolate the gain.
A slow node was not measured on real processes.

## Retries

The 16 retry permits of each shard are gone. A refused read pays once from the attempt budget for all its further rounds. A refused write always retries, because
a bulk load must not end when queries have emptied the budget. A query's shard requests already shared the caller's deadline; no shorter one was added.
