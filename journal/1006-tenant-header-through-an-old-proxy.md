# 1006: A retry through a proxy of 0.2.0 applies twice with another tenant header

**Found by** the review of [702](702-retry-without-the-tenant-header.md). It is open.

**Symptom.** Two attempts have the same key and `shard_key`, but only one has `x-raftvec-tenant`. If the retry passes a proxy of
0.2.0, it applies again.

**Cause.** That proxy hashes the header into the only id that it sends. It sends neither the key nor the body's text.

**Why no node can fix it.** With both attempts through such a proxy, a shard gets two unrelated ids, exactly as for two writes with
different keys, which must both apply. Recording both ids of an attempt through a node would fix only that order, and halve the table's capacity.

**Test.** The expected failure `old_proxy_repeats_write_with_other_header.py`. Upgrading the proxy ends the bug.
