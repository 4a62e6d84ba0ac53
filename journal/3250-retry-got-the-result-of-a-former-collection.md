# 3250: A keyed retry got 200 for a write that the alias's collection lacked

**Found by** an independent test of the fix in [3206](3206-retry-after-an-alias-switch.md). Both symptoms were new.

**Symptoms.** A batch stopped with 504 after its first operation, the alias was switched, and the keyed retry got 200 with one operation in each collection.
A loader that refilled an empty collection under its earlier keys got 200 and stored nothing, if the collection's name had been an alias.

**Cause.** The router returned the former collection's result as a success. A batch then continued, and its operations without a result applied to the new collection.

**Fix.** A complete result in a former collection gives 409, which names both collections. That was already the answer once the former collection was deleted. A batch stops at its first error,
and its first operation has a result if any has, so none applies to the new collection.

| Rejected | Reason |
|---|---|
| Pin the batch to the former collection | It writes there after the switch was acknowledged, and leaves the refill's 200. |
| Refuse only upserts, as a recreated tenant does | A batch that starts with a delete would still be split. |

**Cost.** A client that lost a response just before a switch gets 409 instead of that response. The message says that the write has applied, and where.

**Tests.** `keyed_retry_of_an_interrupted_batch_does_not_continue_in_the_new_collection`, `refill_under_an_earlier_key_is_refused_after_an_alias_has_become_a_collection`.
`keyed_retry_after_a_switch_does_not_apply_to_the_new_collection` now expects the 409. They were not run without the fix. The finder's two scripts fail without it, and pass now.
