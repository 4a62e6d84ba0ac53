# A slow write outlasts the default timeout

## Problem

`QdrantClient(timeout=300)` sets only its socket's timeout. An edit of 95,000 payloads on three nodes that share one core got 504 after 4.5 s,
with "no reachable leader with a majority" and a follower's "this replica is not the leader". The leader was healthy and finished the edit.
The router chose that text for every write that timed out, and quoted the refusal of a hedge.

## Options

- A longer default. A shard without a majority would then outlast qdrant-client's 5 s, and the application would get no answer at all.
- Waiting while the node answers pings. A leader without a majority answers them too.
- A linearizable read as the probe. It waits for apply, which is the slow part of such a write.
- Chosen: every 500 ms, the router asks the node that has the attempt whether it leads the shard. The node answers yes once a read index
  covers its last entry, so heartbeats from followers with stalled disks do not suffice. Each yes restarts the timeout.

My first draft had one extended deadline for the whole request. Rereading it showed two faults. A slow shard would extend the calls to a shard without a majority. And
a healthy leader that waits a second for a tenant's move and then refuses would have each retry extend the deadline again. So the extension belongs to one call,
a refusal revokes it, and only a success passes it to the request's later steps.

## Limits

- An explicit `timeout`, and those of gRPC and the Rust client, stay fixed, since the caller chose them.
- The extension ends after 10 minutes.
- A leader of 0.3.0 ignores the question, so its writes have the fixed timeout.
- A proxy leaves a tenant key's keyed write to a node's router, with a fixed `timeout_ms`. Extending that needs a further request field.

## Result

One run each, with a debug build on a shared machine. The edit got 200 after 19.3 s, where it had got 504 after 4.5 s. With both followers
paused or killed, four writes failed after 3.6 to 4.7 s.
