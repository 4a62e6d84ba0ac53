# Aliases, and deleted shard keys

## Aliases

A collection's name can be cached forever, because a deleted collection's shards stop answering. After an alias is switched, both collections
answer, so a stale router would write to the old one without an error.

| Option | Verdict |
|---|---|
| Use the cached topology | Wrong for up to 5 s, and without limit behind a partition |
| Ask the catalog in each request | A round trip to one leader for each query |
| Record the alias in the shards, and check it there | Independent of the catalog, but a switch becomes a broadcast with partial outcomes, like a schema change. That was out of scope for this release. |
| **A lease** | A router uses its aliases for 3 s from the start of a linearizable fetch, and renews in the background after 0.5 s. A change waits for 3.15 s before it is acknowledged. |

The lease is as long as the 5 s timeout of Qdrant's clients allows. Its cost is that aliases fail after 3 s without the catalog. It assumes that the
monotonic clock keeps running; a suspended machine can use an old alias for up to 3 s after it resumes. The first request after an idle period waits for one fetch.

The catalog's state has the aliases, so restarts and returns with an empty disk keep them. A rename is not idempotent, so each change gets a request id.
Moves, generations and purges never see an alias. Any key may use or list one, as it may a collection's name; only an admin may change one.

## Deleted shard keys

A late upsert recreated a customer after `delete_shard_key`, unless the collection had explicit tenants. The first plan was to record which tenants
`PUT shards` created. A move would have to carry that flag in `Cutover`, which a released format stores. The mark of a deleted tenant is already
carried by moves, snapshots and backups. So `shards/delete` now sets it under either policy, also for a tenant that an upsert created.
`DELETE R/tenants/{name}` still empties a tenant without marking it.

A deletion in several steps sets the mark in its first entry, since the steps do not have the request.
