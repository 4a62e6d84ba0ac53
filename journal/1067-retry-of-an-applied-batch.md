# 1067: The keyed retry of an acknowledged batch was refused

**Found by** the independent test of the core. After an activation or a drop, the retry of an upsert over two shards got
400 or 404 instead of its recorded result.

**Cause.** The router checks a batch with differing shapes against the current generations, before any shard looks up
the write id.

**Fix.** If a check of the router refuses a keyed write, it sends `RecordRefusal` to the write's shards. One that has
applied the write returns that result, and any other records the refusal. No item is sent, so a first attempt is
still refused whole. Sending the invalid part first would apply it if the generations changed meanwhile.

**Cost.** Such a refusal takes one commit on each shard, and its key stays refused, as with one shard. `RecordRefusal`
needs cluster version 3, so the bug remains until an upgrade has finished.

**Test.** `retry_of_a_batch_gets_its_recorded_result_after_the_generations_have_changed`.
