# Digests of the schema, tenants and placements

**Problem.** Digests covered only rows, so a replica with another activation, policy or layout was never repaired.

**Choice.** From a shard's first command of version 4, the digest adds a hash of the schema and two sums of record hashes. The switch is a log position, so replicas of 0.3.0 and 0.4.0 never compare different definitions.

Hashing all tenants for each heartbeat and each 256th entry would grow with their number. Updating a sum at each change would need a hook wherever a record is mutated, and a missed hook would rebuild healthy replicas. Instead the calculator keeps the maps of its last call and applies their `diff`, which skips shared nodes. With 100,000 tenants, a digest after one write takes 0.04 ms, against 0.004 ms before.

It omits the progress of purges, which can differ after an upgrade, and what has text or re-encoded requests that may differ between builds: move reports, bulk writes and recorded results. Quarantines and markers are not covered either.
