# 3252: Concurrent replacements that shared ids left a state that no order gives

**Found by** an independent test of the fix in [3204](3204-order-of-replacements.md), in about 4% of its rounds.

**Symptom.** R1 writes some ids for article x, R2 writes them for y, and R3 replaces y without them. R1's rows stayed on some shards only.

**Causes.** The model test gave each article its own ids, and so missed two.

| Order of arrival | Mistake | Fix |
|---|---|---|
| R3, R1, R2 | R1's rows have a greater version than R3's, so R2 took them for writes that followed R3, and kept them. | A row that a lower ticket wrote is not recent. |
| R1 last | No row shows that R2 has overwritten the ids, and no later filter matches R1's items. | A record has the hashes of its ids, and a late replacement skips those. |

The finder named the first. The second came from listing the other orders.

**Cost.** A record grows by 8 bytes for each id on its shard, up to 1 KiB. A purge erases the hashes, as it does the filter. A late replacement that meets a newer row of unknown origin
scans the tenant's lower tickets once. This was not timed.

**Remaining.** The second case is unchanged for ids beyond a replacement's first 128 on one shard. Keeping all ids would leave the records' size unbounded.

**Test.** `order_of_arrival_does_not_matter_when_ids_move_between_articles`. It was not run without the fix. The finder's script fails without it, and passes now.
