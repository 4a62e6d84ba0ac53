# 3031: A sequence fence confirmed an outdated alias

An independent test of the write fixes sent gRPC writes with `lowest_outstanding_sequence` through a node that had cached an alias, after its switch had returned. All 12 were acknowledged in
the former collection. Release 0.4.0 had none, so this was a regression, and it was never released.

**Cause.** Two new mechanisms met. Any shard's answer confirms a request's alias, so that a write which has begun finishes in one collection. And such a write sends `FenceSequences` beside its parts, which a shard
accepts before it checks the alias. The fence's success made the router send the refused parts again as confirmed.

**Fix.** The fence's route has no alias. If it reaches the former collection, it is harmless there, and the repetition in the new collection sends another.

**Test.** `sequence_fence_does_not_confirm_an_outdated_alias`.
