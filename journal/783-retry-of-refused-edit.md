# 783: The keyed retry of a refused edit applied on the other shards

**Found by.** The independent test of routing.

**Symptom.** An edit got 404 for a missing id. After that item was created, each retry got 504, and the items of the
other shards were edited.

**Cause.** Only the refusing shard had a record of the write. The retry passed the router's check and went to all.

**Fix.** From cluster version 3, the router sends `RecordRefusal` under the write's id to the other shards before it
returns the refusal. If one cannot record it, the answer is 503, which promises nothing about a retry.

**Rejected design.** An empty delete under the same id needs no new operation, but is recorded as a success. Once
the refusing shard's record had expired first, a retry would have been acknowledged with only that part applied.

**Cost.** One commit on each other shard for a refused keyed write.

**Tests.** `keyed_retry_of_a_refused_edit_stays_refused_on_every_shard`.
