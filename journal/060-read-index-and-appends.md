# 060: The cost of ReadIndex, and pipelined appends

The method and machine are those of 058.

## ReadIndex

Once queries were cheap, the fifth of them without a token doubled the servers' CPU. We had assumed
that sharing rounds makes them free. But a new round starts as soon as one ends, so their cost is a
constant share of the cores, and each follower's round took three peer calls.

| Step, one run each | 80% with a token | All with a token |
|---|---|---|
| Streams only | 43.8 µs | 23.6 µs |
| The follower's request confirms the leader, and the peer transport of 045 | 29.6 µs | 19.9 µs |
| Busy rounds start at most once per millisecond | 21.9 µs | 18.7 µs |

The last step's own gain is uncertain. The generator was also faster in that run, the segments per
query fell only from 0.29 to 0.20, and later runs of the final build took 25 to 30 µs (058).

**No heartbeat for a follower's round.** A heartbeat proves that a majority still held the leader's
vote after the read began. The follower sends its own vote, read after its reads arrived. If the
leader holds the same vote, has committed an entry in that term, and the two are a majority of every
configuration, the proof is complete. A follower with an unconfirmed disk may have lost a later vote,
so it sends none. Every other case uses heartbeats as before. 1,500 simulation seeds found no
violation.

**Spacing.** After a round that four or more reads shared, the next waits for the timer's next
millisecond. A lone reader is never delayed.

**Missed:** linearizable reads still add about 11 µs to the mean query at 80,000 queries/s. A longer
interval would trade their latency for that. Leases would remove it, and 005 rejects them.

## Single upserts

`raftvec-bench ingest --rows 1000 --phase-s 3`, 192 in flight. openraft already appends the proposals
that are queued together, so the stream's batches need no further batching.

| Step | Upserts/s |
|---|---|
| Before | 16,362 |
| Streams | 22,623, 26,780 |
| With the peer transport of 045 and other changes of that time | 29,486, 30,221, 30,192 |
| Pipelined appends, alternating with the row above | 36,297, 30,620, 31,506 |

The leader uses 1.2 of its two cores, so the 5 to 6 ms of each batch's round trip is the limit.

## Pipelined appends

The gain above is small, and the CPU at 200 batches/s did not fall: 1.20, 1.25, 1.27 cores for the
three nodes without it, and 1.25, 1.22, 1.40 with it, linking and 2,000 queries/s included.

It is kept for failover. With one request at a time, the follower with the slower fsync heard of a
commit only afterwards. If the leader stopped in between, every read with that token had one usable
replica until the election.

The first version sent early behind any request. A simulated transfer test then reached its limit of
8,000 writes, probably because sequential writes commit sooner; we did not confirm that. The final
version sends early only behind a request with entries, since only those wait for an fsync. We also
expected the follower to answer during its fsync, but a test showed that the read still waits for it.

## Write overload

The write test of 019, repeated once at full size. The sustainable rate was 94 batches/s, and no
acknowledged write was lost. Linking changed too, so the gain cannot be assigned to the request path.

| Protocol, slow disk | Goodput /s | Share of the sustainable rate | In 019 |
|---|---|---|---|
| gRPC, follower (includes filling the backlog) | 97 | 103% | 100% |
| HTTP, follower | 68 | 72% | 61% |
| gRPC, leader | 92 | 97% | 66% |
| HTTP, leader | 62 | 66% | 48% |

HTTP probably loses the rest to parsing the JSON of requests that are then refused. That was not
profiled.
