# 067: API keys with roles and tenants

## Problem

One key opened everything, so any application could read or delete every tenant.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Where to check | by URL in a middleware; in the router; at the shard; on the decoded request | On the decoded request, at the first node, with the rules in one crate. The tenant is often in the body, routed gRPC requests skip the router, and forwarded ones reach the shard without a key. |
| Streams | permissions fixed when a stream opens; a lookup for each request | A lookup. It costs one hash table access, and revocation then reaches open streams. |
| Where keys live | the catalog; a file | The existing file, polled every second. It works before `cluster init` and without a catalog leader. The cost is that operators copy it to each node. |
| File format | TOML; a key and a JSON object on each line | Lines. A TOML error quotes the offending line, which would put a key in the log. Here the key never reaches a parser. |
| A bare key | always admin; admin only when alone | Only when alone, so that a forgotten role or a wrapped line cannot create an admin key. `"tenants": null` is refused for the same reason. |
| A new operation | read-write by default; admin by default | Admin for all tenants, until it is listed otherwise. |

## Leaks that a tenant check alone misses

- **Write ids.** A shard has one deduplication table. A write with another tenant's client id and
  next sequence number would make that tenant's write look like a duplicate: acknowledged, and never
  applied. It needs no ill intent over HTTP: two single-tenant keys that send `Idempotency-Key: 1`
  with the same body derive the same id. The ids of tenant-limited keys are now hashed with the
  tenant, by BLAKE3. Doing so for all keys would cost one record per client and tenant.
- **An empty tenant** means all tenants in listings and generation changes. It needs a key for all.
- **Web pages.** A node without keys accepted a `text/plain` POST, which a browser sends from any
  page to 127.0.0.1 without a preflight. A foreign `Origin` is now refused.

Log positions, queues and the deduplication table's capacity remain shared.

## A bug found by the tests

Two of the first gRPC tests failed on a write that the key permitted. The Rust client checks that a
node responds by asking for its status, which a tenant's key may not read. It now calls `Ping`.
