# Refusals by cause, collection and tenant

## Problem

A trial in a browser showed a green dashboard while every query got 404 or 409 for its generation, and while writes got
`MEMORY_FULL`. A key's rate limit appeared as an overloaded node, and a proxy's clients had no refusals. The causes, from the code:

- Only eight error codes were counted. A 404 at a replica even counted as a served request.
- The memory tile followed `is_full`, which is 99% of the growth limit. A large write is refused well below that.
- The rate limit has the code `OVERLOADED`.
- A proxy counted its errors in a static that nothing read.

## Decisions

**Causes come from the code and the message.** A field in `Error` would be cleaner. But shards record errors in replicated state,
where 0.3.0 would omit the field, and routers rebuild errors from a code and a message. A user's text can at worst
move a count to another cause. The browser tests provoke the generation errors on real nodes, so a reworded message fails them.

**Exact totals, and a bounded table of names.** Totals by origin and cause never reset, and drive rates and alerts. Names are in 16 entries
for each origin and cause. Plain LRU replacement would let many rare tenants evict the frequent one, and keeping the first 16 would hide later ones,
so an entry is replaced only after 10 idle seconds. An alert for each tenant was rejected, since its series can vanish and an outage would raise
hundreds. There is one alert for each cause, whose annotation queries the names.

**Proxies report to a node.** A proxy usually listens on loopback and is not scraped, and the nodes do not know their proxies. It has no key,
so it reports with the callers' keys, on `Ping`, which 0.3.0 accepts and which no rate limit refuses. The node drops a tenant that
the key does not cover. The cost is that a key can inflate the `proxy` counts.

The counts are in memory only, so moves, backups and restarts do not concern them. The cost to a successful request, one copy of the tenant's name at
a replica and one middleware over HTTP, was not measured.
