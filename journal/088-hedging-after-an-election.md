# 088: Hedging after an election

## Problem

In the full deployment a client sends only about 60 queries/s to a shard, and a node that loses power
stays silent. Reading the client for that case showed two faults.

- The hedge delay is four times a mean latency. The reads that waited 600 ms for the election entered
  that mean, and at 12 linearizable reads/s it took seconds to fall again.
- When a silent replica's avoidance ends, it has no request in flight, so it is chosen first. That read
  waited for the whole hedge delay. One such read per second is more than 1% of a client's reads.

## Options

| Option | Result |
|---|---|
| **Bound each sample by half the hedge delay at the call's start** | The calls in progress at one time can at most double the delay. A shard that really is slow still raises it geometrically. |
| **Hedge an attempt on a failed replica after one mean latency**, and 15 ms at least | Chosen. |
| Also let only one call at a time try a failed replica | Built. An existing test failed: a burst after the replica's return did not use it. The short delay makes the limit unnecessary. |
| Hedge such an attempt at once | Not built. A returning replica with cold caches, or in a more distant zone, would lose every race and never be used. |

## Result

`tests/routing/latency.rs` of the client, in simulated time: 10 clients, a fifth of the reads without a
token, a silent node, an election of 600 ms. The table counts the reads that began in the 9.4 s after
the election and took 50 ms or more. The two changes were not measured separately.

| Reads/s of each client | Latency, ms | Before | After |
|---|---|---|---|
| 62 | 3 | 13 | 0 |
| 250 | 3 | 9 | 0 |
| 62 | 12 | 136 | 0 |

No client can hide the wait of a linearizable read during the election itself. Quorum reads among the
followers remove that.

With quorum reads, we also paused each of three real nodes in turn for 3 s of a 5 s phase, in the setup
of 089: 16 clients, a round trip of 2.5 ms, no TLS. No query failed. The p99 of all queries was 20 to
22 ms at 1,000 queries/s, and 22 to 24 ms at 6,000.
