# A proxy routes a tenant key's keyed writes itself

## Problem

A proxy left a write with an `Idempotency-Key` and an API key that is limited to tenants to a node's router. Two open bugs came from that.

- The unrouted request has a name and no UUID. With a TCP relay that suspended the write, a deletion and a creation of the collection
  put a write to the deleted alias into the new collection, with 200 (journal 2150).
- The node got a fixed `timeout_ms`, so a slow edit got 504 after 4.4 s (journal 1541).

## Why it was forwarded

A node scopes an id to the tenant and then to the layout. For a routed write the order is the reverse. Since journal 701, a shard records the
write under an id that is the same in both orders. The order only matters for finding a record of cluster version 2 of a split or moved tenant.

| Option | Verdict |
|---|---|
| Add a UUID and an extension flag to unrouted writes | The proxy would need its own rule for extending an attempt on a node that is not the leader. A hedge after the first deadline would have no time left. |
| Route, and ignore the records of version 2 | A retry in the 16 minutes after an upgrade from 0.2.0 would apply twice. |
| The proxy scopes the id itself | A node must scope every id that it looks up, or a key could read another tenant's results. |
| **Route, and send the ids from before the layout's scope** (`original_client_ids`) | The node computes exactly the ids of its own router. |

The forwarding is deleted, with its ping for the cluster id and its linearizable read for an alias. That also saves one or two round trips for each such write.
The four tests of journals 415, 424 and 707 went with it: a routed write has the collection's UUID, its caller's deadline and its own token.

## Limits

- A node of 0.3.0 ignores the field. Behind a newer proxy it finds every record of version 3, and none of version 2 for a split or moved tenant.
  The manual upgrades the nodes first.
- The caller chooses the layout version, which seeds a hash that is not cryptographic. Its input is a BLAKE3 hash with the caller's tenant, so reaching
  a given 128-bit id with a 64-bit seed takes about 2^64 attempts. That id is only looked up.
- A keyed declaration of a large tenant now needs a key for all tenants through a proxy, as one without a key did.

## Tests

`test_write_to_an_alias_does_not_reach_a_collection_that_is_recreated_meanwhile` and `test_large_payload_edit_finishes` failed before the change.
The earlier test of aliases used an admin's key, and so never reached the forwarding.
`ids_do_not_depend_on_whether_a_node_or_its_caller_routes_the_write` compares the ids.

## A refusal that said "may or may not apply"

If a dry run or the record of a refusal timed out, the caller got 503 with the text of that call's unknown outcome. The write itself had not been sent.
`convert_to_refusal` now keeps only the cause (`refusal_does_not_say_that_the_write_may_apply`).
