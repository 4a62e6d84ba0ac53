# 1100: An oversized edit through a proxy of 0.2.0 applies in part (open)

**Found by** the independent test of the fixes of edits.

**Symptom.** At cluster version 3, the edit got 504 and changed 8 of 20 items.

**Cause.** The router makes the dry run on all shards, and a proxy is a router.

**Why no node fixes it.** A shard gets only its own ids of an edit, so it cannot check the other parts. It could refuse an old proxy's
edits of every tenant with several shards, but that would break valid edits during an upgrade. Upgrade the proxies.

**Test.** The expected failure `old_proxy_applies_oversized_edit_partly.py`.
