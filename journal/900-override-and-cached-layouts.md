# 900: Routers kept a layout that an override had lost

## Problem

Found in the review of [740](740-override-and-moved-tenants.md). `force-rejoin` lost a tenant's declaration. A router that had cached it
kept writing to the other shards, which acknowledged rows that no other router read. If every shard had lost a move, all
requests of that router failed.

## Cause

A cache is corrected only by a greater layout version, and only the home shard checks a declared one. An override is the one
event that lowers a version.

## Fix

Before an overridden shard serves, its leader commits the override's epoch on every shard of the collection, as the *layout epoch*.
A route has the epoch that its router knew before it read the layout. A shard refuses an older one, unless neither side has a
layout for the tenant. The router then discards the collection's layouts and routes the request again. It does not cache the
response to a request of an earlier epoch.

The check is part of apply, and follows deduplication. Before it, the retry of an applied write would be refused and applied again.

| Rejected option | Reason |
|---|---|
| Clear the caches through the topology | A router learns it up to 5 s later, and is acknowledged until then. |
| Let the home shard answer with the lower version | A write whose ids are all on other shards never reaches it. |
| Store the epoch in each layout | Layouts are in the snapshots of 0.2.0, in a format without optional fields. |

## Cost and limits

- Two bytes in each routed request, and one more round trip for each router and collection after an override.
- It needs cluster version 3. Proxies and Rust clients before 0.3.0 send no epoch, and are not checked.
- A lost declaration is still not recovered. Rows that other shards stored under it before the override stay there, hidden.

## Tests

`router_discards_the_layouts_that_an_override_has_lost` and `response_from_before_an_override_is_not_cached`.
