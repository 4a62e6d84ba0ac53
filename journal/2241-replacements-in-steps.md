# A large replacement applies in steps

## Problem

A shard refused a replacement with over 32,768 matches, and the router counted first (journals 2041 and 2150). A relay suspended the write after that
count, while 2,000 upserts took one of two shards to 32,871 matches. The response was 504, one shard had applied, and the other had recorded its refusal.
That is not the usual partial write, which a retry completes.

My first two attempts got a clean 400. With a tenant's key, a node counted after the delay. A proxy without the tenant's layout counted after it too.

| Option | Verdict |
|---|---|
| A flag that exempts a counted write from the limit | One entry's work is then unbounded. The retry of a partial write counts again, and is refused if the remaining shard has grown. |
| A lower limit in the router | Only narrows the race. |
| **No limit** | No shard can refuse for size, and the router needs no count, which saves a read on each shard. |

## Design

Journal 2041 rejected steps because they would have to store the items. They do not: the first entry takes the earlier view and upserts, and the steps
delete the matches that are still live. Reads use the earlier view until the last step, as for a large delete. A refused upsert starts nothing.

The stored progress has the number and the version of the upserted items, for the result of a retry. The token has the position of the last step,
so the response gives the version in `item_versions`.

The store's model test now makes half of its planned replacements bulk writes. It failed once, on `unlinked_count`: maintenance cannot move a row that the
upsert has overwritten, and the index keeps that row for the earlier view. That ends with the last step, so the model ignores this one statistic during a bulk write.
