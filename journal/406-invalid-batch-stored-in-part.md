# 406: A batch with one invalid vector was stored on the other shards

**Found by.** The independent tests of resharding, connectors and clients.

**Symptom.** A float16 overflow, or a vector under both a name and its alias, got 504 and stored most items.

**Cause.** The router skipped its checks if all items had one shape, although the range check depends on values. It
had no alias check.

**Fix.** The shortcut also requires that all values fit float16. Routers and shards call the same two checks of
`GenerationSpec`.

**Cost.** One pass over the values of a batch that spans shards, and one read if a magnitude exceeds 65,504.

**Tests.** `batch_with_one_invalid_vector_is_stored_on_no_shard`.
