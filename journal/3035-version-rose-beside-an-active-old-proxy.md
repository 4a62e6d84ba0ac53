# 3035: The version rose beside an active proxy of 0.4.0

An independent test of the upgrade restarted last the node that got a proxy's requests. The version rose within a second, in 3 of 3 runs with a write every 2 s, and the proxy was refused for good.

**Cause.** A node notes an older router in memory, so a new process reported that it had none. The upgrade test had six clients without pauses on all nodes.

**Fix.** At version 4, a node holds the version for its first 30 s. An upgrade thus ends that much later.

**Test.** `proxy_of_the_previous_release_holds_the_version_from_a_nodes_start`.

**Still open.** The same test found that version 5 does not refuse an old proxy's changes of collections, so its `DELETE /collections/NAME` with a `shard_key` still deletes every tenant. Those calls have no route, and equal
those of a plain gRPC client. Their only trace is tonic's user agent, which every Rust client that is generated from the .proto files has too.
