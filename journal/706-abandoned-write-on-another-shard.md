# 706: An abandoned write applied on another shard

**Found by** the independent tests of histories and of the clients.

**Symptom.** Write 1 waited in a paused node. Write 2, with `lowest_outstanding_sequence=2`, was
acknowledged. Write 1 then applied on the shards that write 2 had not reached.

**Cause.** A shard learned that number only from its own part of a write.

**Fix.** Before it acknowledges such a write, the router sends a fence to each of the tenant's shards: an
empty delete with the write's id. It omits the fences if it has itself acknowledged or fenced every lower
sequence. HTTP ids now have `lowest_outstanding_sequence=0`, and need none. Apply is unchanged.

**Rejected.** Sending the fences together with the parts saves a round trip, but a refused write would
then be recorded as a success on the other shards.

**Cost.** A write with a gRPC caller's id, to a tenant on several shards, takes one more commit on each
after the caller has skipped or abandoned a sequence or changed its router. While one of those shards is
unavailable, such a write applies but gets `OUTCOME_UNKNOWN`. So does a tenant key's keyed write through a
proxy of 0.2.0, which sends the number 1.

**Remaining.** Declarations and move requests have their own ids on the home shard, so they neither fence
item writes nor are fenced by them.

**Tests.** `write_reaches_all_shards_only_if_it_may_abandon_a_sequence`,
`write_is_not_acknowledged_while_an_abandoned_sequence_may_apply`.
