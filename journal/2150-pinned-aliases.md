# One collection for each request through an alias

## Problem

Two scripts with real processes misdirected acknowledged writes. The HTTP layer resolved a cached alias to a *name* before each request.

- `DELETE C` removes its aliases without waiting for the lease. A router that still had the alias followed the name to a new collection
  of that name, and the write landed there, in 4 of 4 attempts.
- A router that had not cached the alias resolved nothing, so each write of a batch resolved it again: 5 points went to the old collection and 995 to the new.

The native API had neither bug, since it keeps the alias as its target and resolves it again when a shard reports a deletion.

## Options

| Option | Verdict |
|---|---|
| A deletion waits for the lease | 3 s more for each deletion, and the tombstone must block the aliases' names too. It leaves the second bug. |
| Resolve each uncached name first, and pin its UUID | A stale alias then fails a request that has done nothing yet. A creation would ask the catalog for nothing. |
| **Keep the alias as the target, and pin the first collection that answers** | Until a shard answers, a stale alias is corrected as in the native API. It costs one allocation for each request. |

The queries of a batch run concurrently, so two can be answered by different collections before one is pinned. The loser is read again.
The writes of a request are sequential. A request whose pinned collection is deleted fails, rather than acknowledge a batch whose first half is gone.

With API keys, a proxy lets a node route a keyed write, and that request has no UUID. It cannot carry the alias either, because hedges could resolve it
differently on two nodes and apply twice. It carries the name, after a linearizable read has shown that the collection still exists. That
costs a round trip. A deletion and a creation that both finish between that read and the write's arrival would still misdirect it. Closing that
needs a UUID in an unrouted request.

## Other bugs of the same review

| Bug | Cause | Fix |
|---|---|---|
| `lookup_from` returned its example as a hit | It compared names, one of which was an alias. | It compares UUIDs. |
| `lookup_from` searched a generation with a vector of another model | The vector was labelled with the query's model. | Both generations are described first. Two recorded models must be equal. |
| A replacement with over 32,768 matches on one shard applied on the others | Only the shard checked the limit. | The router counts on each shard, and sends an oversized part first, as for payload edits. Writes that pass the limit between the count and the apply still give 504. |
| A deleted shard key that had left its home shard could not get another size | The home shard trusted the router's report of a deletion only with explicit tenants. | From cluster version 4 it always does. An earlier build of version 4 logged such a report without explicit tenants only in a race with a change of the policy. |
| A deleted shard key lost its mark in a quarantine | The same condition on the policy | The same. If `force-rejoin` also lost the end of explicit tenants, an empty tenant may keep an old mark until `PUT shards`, which is the safer error. |
