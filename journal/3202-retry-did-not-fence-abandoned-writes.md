# 3202: An abandoned write applied below an acknowledged `lowest_outstanding_sequence`

**Found by** an independent test of writes, with two scripts.

| Symptom | Cause | Fix, from cluster version 5 |
|---|---|---|
| A paused upsert revived an item after the retry of its delete had abandoned it. | A duplicate returned its result without raising the client's number. Fences are duplicates too. | A duplicate raises it. |
| A paused `DeleteTenant` applied after a later `MoveTenant`, and the reverse. | Declarations, move requests and changes for all tenants have ids of their own, and sent no fence ([706](706-abandoned-write-on-another-shard.md)). | `Writer::write` fences every kind of id after every kind of write. |

The new `FenceSequences` raises the number under any layout, and records no result. It can therefore go to the home shard together with the write, and adds no round trip.

**A bug in the first version.** A leader replaces the operation of a write with a stale layout by an empty delete, and did so to this fence. No such write to a declared tenant was
acknowledged. The tests with shards in one process bypass the leader; the initial load of every fault test showed it.

**Rejected.** Letting a move request check the ids of item writes before it is sent: it can pause between the check and its entry. Raising both ids in the
write's own entry: the home shard need not be in the layout, and a shard cannot derive one id from the other.

**Cost.** A gRPC write with a caller's id takes one more log entry on the home shard, unless its router has acknowledged all lower sequences. While that shard is
unavailable, such a write gets `OUTCOME_UNKNOWN`. HTTP writes are unaffected.

**A false alarm.** One script's control failed once. On a busy core, `SIGSTOP` takes effect late, and the "paused" deletion applies before the later write is acknowledged. That happened in 91 of 270 tries,
and in 58 of 116 on 0.4.0. In none did the deletion apply after the acknowledgment.

**Remaining.** A change for all tenants that moves have made repeat itself twice or more has a further id, which no fence covers.

**Tests.** `retry_records_the_sequences_that_its_first_attempt_had_not_abandoned`, `acknowledged_write_of_any_kind_stops_an_abandoned_one_of_any_kind`. They were not run
without the fix. Both scripts fail on 0.4.0, and pass now.
