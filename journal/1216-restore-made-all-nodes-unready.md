# 1216: The end of a restore made all nodes unready

**Found by** the independent test of the operator's tools; a regression from [931](931-cold-replicas.md).

**Symptom.** After a restore of 9,000 tenants, all three nodes failed `/readyz` for 5 s, although their live collection was healthy.

**Cause.** The catalog activates a collection, or promotes a replica, once it serves. From then on readiness covered the replica, and also required that it is not cold.

**Fix.** A replica that was open while readiness did not cover it may be cold until it has been warm once. That holds for `?full=true` too, which the
Kubernetes manifest probes. One flag for the whole node was rejected: after a power loss, a node can be ready only because its replicas are stalled.

**Cost.** A ready node can have a new replica that is still slow, as in release 0.2.0.

**Tests.** `activation_of_a_cold_collection_leaves_its_nodes_ready` and `promotion_of_a_cold_replica_leaves_its_node_ready`.
