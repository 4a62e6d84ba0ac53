# 075: The `scale` scenario

Journal 107 has the runs on separate machines.

## Problem

The target deployment has 144 machines and 150 M rows. One load generator cannot send 25,000
queries/s to it and keep the whole record, and it cannot stop or start remote processes.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Several load generators | Share one record, or divide the tenants | Divide the tenants. Each generator is then the only client of its tenants, and the existing checker applies unchanged. |
| Starting together | A coordinator, or state in the cluster | The first generator that sees all rows indexed adds the second generation, and the others see that. |
| Time to serve of a remote node | Synchronized clocks, or the node's uptime | `GetNodeStatus` reports the uptime. A failed node is polled every 50 ms. |
| Hedging hides a returned replica | Pin every query, or only some | A third of the queries of single-shard tenants, for one phase. A tenant that spans shards cannot be pinned. |
| Small runs | Real sizes, or scaled declarations | Tenants declare the size that they would have at 150 M rows, so that fan-out is the same. |

Time to serve here is the replica's own report that it serves and may vote. The pinned queries that
follow check that claim, but are not part of the time.

## First run

`scale --rows 1500000` at `fd17248`: 144 processes and the load generator on one 8-core AMD EPYC
virtual machine, 250 queries/s and 40 writes/s. One run. No answer or row was incorrect, recall was
0.999 or more, and 1,120 tenants switched generations. The run is invalid on latency.

| Outage | Time to serve, s | p99 of the slowest affected shard, ms |
|---|---|---|
| None | | 38 |
| One node | 0.29 | 24 |
| A rack | 0.47 | 116 |
| A rack with empty disks, 495 MB | 4.5 | 199 |
| A paused rack | | 268 |
| All nodes | 9.0 | no limit applies |

An idle node used 0.021 cores (the busiest 0.084), 38 sockets (at most 301) and 192 MB. So the idle
cluster takes three of the eight cores, and a shard's p99 here is the slowest of 70 to 330 queries.
Neither the idle CPU nor the sockets have been examined yet, and the scenario has not run on separate
machines or with more than one load generator.
