# 3032: The new refusal of a vector update applied on the other shards

An independent test of the write fixes updated 30 items on three shards, of which one had a vector of an inactive generation. It got 504, with 19 items changed.

**Cause.** The router sends first, or tries in a dry run, each part that a shard may refuse. It took only an omitted *active* generation for a reason, and the refusal of journal 3023 is for any generation. Its test had one shard.

**Fix.** Without `removes_omitted_vectors`, every generation counts. While a generation is inactive, such an update of a split tenant therefore costs a count and a dry run on its shards.

The refusal of a backfill (journal 3022) has no such check. A wrong generation's name is refused by every shard, and the parts of a backfill are independent.

**Test.** `update_that_would_remove_one_items_vector_applies_on_no_shard`.
