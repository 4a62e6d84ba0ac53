# 025: Comparing with Qdrant and with older builds

The recovery targets are ratios to Qdrant 1.18.3, from alternating runs. Loading 3 M rows takes
raftvec 2 to 4 minutes and took Qdrant 4 to 19, while a recovery takes seconds. The results are in
026. Options without figures were rejected by reasoning.

## Talking to Qdrant

| Option | Outcome |
|---|---|
| REST only | It charges Qdrant for JSON parsing that raftvec's client does not need. |
| `qdrant-client` as an ordinary dependency | It enables tonic's `ring` provider. Cargo unifies features, so the server would get a second TLS provider. |
| **`qdrant-client` behind a Cargo feature** | Chosen. CI does not build it, and one commit broke it unnoticed for a few minutes. |

Administration uses REST, because removing a peer has no gRPC call. A restarted node reports its
saved state, `Active`, until consensus reaches it, so a peer has to agree before the clock stops.

## Loading once

`compare` keeps each raftvec cluster and pauses it with SIGSTOP between runs, because a restart
would change the state that the next run starts from. The record of writes is kept across runs, so
every run is checked in full.

Qdrant starts every run from one shard snapshot of the fresh collection (2.6 GB, 10 to 16 s to
restore). That favors Qdrant, since raftvec's collection ages and Qdrant's does not.

## Tuning Qdrant

One run each, 3 M x 128-d, on a busy 32-core machine.

| Question | Measured | Choice |
|---|---|---|
| `ef` with 188 tenants | Recall of large tenants: 0.923 at 20, 0.949 and 0.961 at 28, 0.953 at 34 | 40. Earlier research used 20, which fails once large tenants are judged separately. |
| `ef` with one tenant | 0.965 at 84 | 84 |
| `Query` or the deprecated `Search` | 3,431 queries/s on 2.0 busy cores, against 5,474 on 3.2 | `Search` |
| `default_segment_number` 2 (the default on 4 cores) or 4 | `empty-disk` under load: 45.1 s against 39.2 s. With 2, 40 s of writes started a merge that rebuilt a segment of 1 M rows. | 4 for recovery runs, through the environment |

Wrong guesses:

- **That Qdrant's peers could index the backlog before the node returns,** as raftvec's do. After
  1 M operations they rebuilt their large segments, and had not finished after 8 minutes.
  `--indexing-timeout-s` now bounds that wait.
- **That the deleted ids in Qdrant's answers were the adapter's fault.** Qdrant can answer OK with a
  status other than `Completed`, which the first version took as an acknowledgement. With that
  fixed, `empty-disk` under load still returned deleted ids. The cause was not investigated.

Qdrant did not sustain 500 queries/s and 4,000 writes/s on these cores in either configuration: its
write p99 was 8 s or more in every loaded run. So loaded ratios include its overload, and idle
ratios are given beside them.

## The `snapshot` scenario

"No saving" cannot be observed under default settings, where some replica saves every few seconds.
The nodes are therefore restarted with a recovery budget of one day, and saves are requested.
A p99 over a whole window would dilute short saves, so only the requests scheduled during a save
count. Write amplification is measured before that restart, with default settings. Its 60 s window
may miss a compaction cycle on a fresh collection, so aged collections are reported too.
