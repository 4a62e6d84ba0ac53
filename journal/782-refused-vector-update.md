# 782: A refused vector update applied on another shard

**Found by.** The independent test of routing.

**Symptom.** An update that replaced a vector without the active generation got 504, and attached vectors on another
shard.

**Cause.** The router sends a part first if it may be refused. It took the first part that has a stored vector for
an incomplete entry, but an identical vector replaces nothing. That part applied, and a later one was refused.

**Fix.** From cluster version 3, each further such part gets a dry run on its shard, and a refused one goes first. An
incomplete entry for a repeated id also makes its part doubtful. Comparing the vectors in the router would have
needed a second copy of the shards' normalization, rounding and merging of repeated ids.

**Cost.** One more commit for each doubtful part after the first. An update that carries all active generations, or
attaches only missing vectors, has none. A concurrent write, or a size limit that depends on one shard's stored
payloads, can still refuse one part only. The write then gets 504.

**Tests.** `refused_replacement_applies_on_no_shard_although_another_vector_is_identical`.
