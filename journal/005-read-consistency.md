# 005: Read consistency

## Problem

The promise is that a query with a session token sees that session's writes, and that deleted
items never reappear. It says nothing about queries without a token, and existing Qdrant clients
cannot return a response header without extra code, so most HTTP queries have none.

## Options for a read without a token

| Option | Cost | Defect |
|---|---|---|
| Read the local replica as it is | none | A delete followed by a query on another replica shows the item again. That is a wrong answer under default settings. |
| Read on the leader, under a lease | none per read | One replica of three does all the work, and correctness depends on clocks. Fast failover after a connection reset also ignores leases. |
| Put the read in the log | an fsync | Far too slow for 25,000 queries/s. |
| **ReadIndex on any replica** | one round to the leader and one to a majority, shared by all waiting reads | Needs a majority. |

We chose ReadIndex. The token is then an optimization and never a requirement: forgetting it
costs latency, not correctness.

## Options for a read with a token

Waiting only for the token's position lets a partitioned replica answer forever from old data,
for a session that does not write. So the replica must also have applied a ReadIndex that it
requested within `max_staleness_ms` (2,000 by default). The replica refreshes that in the
background, so a token read normally sends no message. A query can raise the bound to keep
reading without a majority.

Reads advance the token too. Otherwise a session could see another session's delete on one
replica and then the item again on a slower one.

## Cases found while writing it

- **A token of another collection** (one deleted and created again under the same name) is
  ignored, which makes the read linearizable. Refusing it would strand every session; comparing
  positions would wait for an index that may never come.
- **An unknown tenant.** A large tenant's layout is in its home shard, but its items may all be on
  other shards, so a session's token can cover those writes and not the declaration. A lagging
  home replica would answer "empty". A read of a tenant that the replica does not know is
  therefore always linearizable. For the same reason a tenant cannot be declared after its first
  write, even once its items are deleted: a lagging replica would know it, with the wrong layout.
- **Repair during a read.** A read passes the gate, waits for a thread, and meanwhile a repair
  replaces the state with an older snapshot. The gate therefore returns a permit, and a repair
  waits for all permits.
- **A truncated token** is still valid protobuf and could name a lower position. The text form
  has a 32-bit checksum.
