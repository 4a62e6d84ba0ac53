# 107: The deployment on real machines

Nodes are 2-core, 8 GB AMD EPYC virtual machines with a tunneled network; load generators have 8 cores.
TLS and API keys were on. A power loss drops unsynced writes. Before each start we also deleted the disk
markers and the page cache, as a reboot would. No run had an incorrect answer or row, and recall was at
least 0.98 in every group. Each build ran once, so the differences below are not isolated gains. Only the
last run was built with LTO.

## The tool

Each generator had reported only its own tenants, but a shard's p99 covers all of them. They now save
per-second histograms, which `scale-report` adds up. Raw samples would have been 40 M records per run.

The generator of the largest tenant used 4.5 cores at the base rate and saturated at twice that. Queries
beyond the first rate therefore come from all generators, at the price of a weaker check.

## Rehearsals: 18 nodes, 18.75 M rows, 3661f71

| Observation | Outcome |
|---|---|
| Reads without a token waited 600 ms for an election | Quorum reads (106) |
| A replica that was cut off reported `serving`, and refused reads for 3 s after the heal | It reports `catching_up`, and reconnects at once |
| p99 was 16 ms at the scaled rate, 40 ms at 8 times that, and 120 ms at 10 times | I expected the full size to be close to its target |

That guess was wrong. With 1,125 tenants a query needs 1.3 shard requests, and with 9,000 it needs 3.4.
The busiest node of the full deployment gets about four times as many.

## Full size

p99 is that of the worst affected shard, in ms, while the rack was down and during its recovery.

| Run | Build | p99 of all queries, no outage | Rack with disks: s; p99 | Empty rack at 10 Gbit/s: s; p99 | p99 of all at 50,000 queries/s |
|---|---|---|---|---|---|
| 1 | 561fce2: saved payload indexes, quorum reads | 45–90 | 11.2; 210, 140 | 144; 550, refused | refused |
| 2 | Plus bitmap filters, shares of k, batching, background yields, the jitter-tolerant window | 30–50 | 12.1; 68, 110 | 54; 72, 270 | 72 |
| 3 | Plus the first recall fix | Used for journal 108 | | | |
| 4 | About a6f719f: journal 108, and the two-hop filter search that was later removed | 25–32 | 9.2; 240, 46 | 90; 54, 210 | 50 |
| 5 | 104d161: further recall fixes, jemalloc, a stricter donor throttle | 28–40 | 8.4–9.2; 96–130, 89–120 | 229–259; 100–290, 330–640 | 740 |

Run 5 loaded with 2d819f5, and switched to 104d161 in its first whole-cluster power loss. Its second
one switched to f9945f5, which served the rising rates. docs/scale.md reports that run. In run 4, the
240 ms was on a quiet shard, probably because its leader failed with a write in flight.

So the fixes for recall (080, 109) took back much of what the others had gained. With one of three
replicas down, the nodes of the largest tenant are saturated, and nothing else can then hold 50 ms.

## What broke

- **One empty node needed 144 s on an idle link** (run 1). The window took scheduling jitter for a queue.
- **Repair killed a healthy node** (run 3). A machine was really lost. After its delay, the catalog gave
  its replica to a node without memory for it, and the kernel killed that node. Journal 099 has the fix,
  which has not been tried at this size.
- **Donors were saturated** (runs 2 and 4), with over a third of their time in the kernel and the tunnel.
  The throttle's signal lasts 3 ms, so I made it last while queries wait more than a tenth of the time.
  In run 5 the busy donors then sent only 10 MB/s. The recovery took almost three times as long, and
  its p99 was still two to three times that of the downtime before it. I reverted the change.

Why so small a transfer raises the p99 that much is **unexplained**. The recovery's window is also twenty
times as long, so it includes saves and calibrations that a 12 s downtime can miss.

## With a rack down

After run 5, the throwaway client of journal 108 sent only queries, for 8 s at each rate, with one rack
gone. The largest tenant's p99 in three rounds:

| Queries/s | 15,000 | 20,000 | 25,000 |
|---|---|---|---|
| p99, ms | 58, 53, 47 | 67, 50, 74 | 190, 80, 83 |

## What remains

A busy shard's three nodes have 6 cores for 11.7% of all queries. 250,000 queries/s would need a request
to cost 205 µs, network included. It costs about 650 µs plus the network, and 206 to 236 µs on the three
fastest machines. The profile is that of memory-bound searches. Candidates:

- Calibrate a tenant that spans shards for its merged recall. Journal 082 estimates 11 to 28%.
- A cheaper plan for filters of 1 to 10%, which is safe for rare queries.
- More replicas for busy shards, since the other nodes are half idle. These nodes lack the memory.
- Partition a large tenant by vector instead of by id, so that a query needs few of its shards.
- The cold load takes 3 to 9 s where reading the files takes 1.1 to 2.1. It is not profiled here.
