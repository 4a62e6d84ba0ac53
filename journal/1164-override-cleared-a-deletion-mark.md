# 1164: The recovery after an override cleared a deletion mark that no creation had followed

**Found by** the independent test of [1160](1160-override-hid-recreated-tenant.md), whose fix caused it.

**Symptom.** One shard of a deleted explicit tenant was rolled back to before the deletion. The other kept the deletion, and was
overridden for an unrelated loss, at the same time or later. The tenant answered 200 with 53 of its 100 deleted items.

**Cause.** The recovery took any member without the mark for a later creation. Such a member can also have lost or missed the deletion.

**Fix.** The change of 1160 is reverted, with its log command, which was never released. No shard stores anything that orders a creation
after another shard's mark, so the mark stays.

**Rejected.**

- Trusting only a member that was never overridden. It also lacks the mark after a deletion that applied on only some shards.
- Requiring its `deletion_layout_version` too. That does not tell two deletions under one layout apart, and exists only after a move.
- A count of deletions on each shard. The counts diverge after a partial deletion.

An order needs an identifier that one deletion stores on all its shards and that a creation keeps. That changes the log and state
formats, and was not attempted.

**Cost.** The bug of 1160 is open again (`override_hides_recreated_tenant.py`). It is the lesser one: it deletes no item, and another
creation ends it.

**Test.** `tenant_stays_deleted_while_an_overridden_shard_has_its_deletion`.
