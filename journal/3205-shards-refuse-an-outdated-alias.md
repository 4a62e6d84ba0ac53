# 3205: An acknowledged write went to an alias's former collection

**Found by** independent tests of histories and of the clients.

**Symptoms.** The node that removed an alias was killed during its wait, a collection took the name, and a proxy wrote to the former one. A proxy whose clock had stopped
during a suspension did the same 2 s after a switch had returned.

**Cause.** Only a lease of 3 s on the router's clock protected an alias ([2043](2043-aliases.md)), and only the change's own request waited for it.

| Option | Verdict |
|---|---|
| Reserve a removed name for one lease, and use `CLOCK_BOOTTIME` | It still depends on clocks, and on the catalog. |
| Ask the catalog in each request | A round trip to one leader for each query |
| Each node checks its copy of the catalog | A node that has missed the change can become the leader, so the change would need every node. |
| **Each shard logs a fence** | It needs a majority of each former shard, and no clock. |

**Fix.** From cluster version 5, the catalog remembers the collections that lost an alias. Their shards refuse a route whose alias was resolved in an earlier topology. A change,
and a creation with that name, wait for the fences. Leaders propose missing ones by themselves, so an interrupted change finishes. Routers no longer renew a lease, and aliases work without the catalog.

A write with parts on both sides of the fence would get 504 in every switch under load. One accepted part proves that the request began before the acknowledgment, so the router
sends the others again without the check. The check precedes deduplication, since a recorded result would prove no such thing.

With that, all 3,630 upserts of six clients to three shards got 200 during three switches and the deletion of the former collection. Half of the clients sent keys.

The wait of 3 s stays, for routers that still know version 4, and for replicas that answer session reads before they have applied the fence.

**Cost.** A switch away from a collection with an unavailable shard gets 504 until that returns or the collection is deleted, although routers follow it within 5 s. After a switch, each router asks the catalog once for
each request in flight, also for the collection's other aliases.

**Tests.** `write_follows_a_switch_although_no_time_has_passed_on_the_router`, `write_that_one_shard_accepts_during_a_switch_finishes_in_that_collection`, `alias_needs_no_catalog`,
`fenced_shard_refuses_an_earlier_alias_after_a_restart_and_records_nothing`, `write_reaches_a_new_collection_that_has_the_name_of_an_alias_whose_removal_is_running`. They were not run without the fix. Both scripts fail on 0.4.0, and pass now.
