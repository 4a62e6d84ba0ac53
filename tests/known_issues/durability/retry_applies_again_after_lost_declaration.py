"""After force-rejoin has lost a tenant's declaration, a keyed retry applies again on its intact shards.

Promise: docs/guarantees.md: a retry with the same Idempotency-Key applies once.
Cause: write ids are scoped to the declaration's version, which only the home shard had (journal 1000).
`--control` overrides another shard.
"""

from cluster_harness import IS_CONTROL, Cluster, poll_until, run_main, wait_until

NODES = [0, 1, 2]
SCOPE = {"shard_key": "acme"}
POINTS = "/collections/items/points"


def override_shard(cluster: Cluster, router: int, node: int) -> bool:
    """Return whether `node` serves. An override has no effect before its replica's first poll."""
    override = {"collection": "items", "accept_data_loss": True}
    cluster.send(router, "POST", "/raftvec/cluster/force-rejoin", override)
    return poll_until(lambda: cluster.send(node, "GET", "/readyz?full=true")[0] == 200, 10)


def run_scenario() -> list[str]:
    with Cluster() as cluster:
        cluster.initialize_cluster(NODES)
        spec = {
            "vectors": {"size": 2, "distance": "Euclid"},
            "sharding_method": "custom",
            "shard_number": 3,
            "replication_factor": 1,
        }
        for name, shard_count in (("probe", 1), ("items", 3)):
            cluster.call(0, "PUT", f"/collections/{name}", spec)
            creation = SCOPE | {"shards_number": shard_count}
            cluster.call(0, "PUT", f"/collections/{name}/shards", creation)
        layouts = cluster.call(0, "GET", "/raftvec/collections/probe/layouts")
        [home_shard] = layouts["tenants"][0]["shard_indexes"]
        cluster.call(0, "DELETE", "/collections/probe")
        upsert = SCOPE | {"points": [{"id": i, "vector": [i, 1]} for i in range(60)]}
        headers = {"Idempotency-Key": "key"}
        cluster.call(0, "PUT", POINTS, upsert, headers)
        cluster.call(0, "POST", f"{POINTS}/delete", SCOPE | {"points": list(range(30))})

        lost_shard = (home_shard + IS_CONTROL) % 3
        [node], _ = wait_until(lambda: cluster.get_placement(0, "items", lost_shard))
        router = (node + 1) % 3
        cluster.reboot_nodes([node])
        cluster.delete_disk(node)
        cluster.start_node(node)
        wait_until(lambda: override_shard(cluster, router, node), 120, "the override")
        cluster.wait_until_ready(NODES)
        wait_until(lambda: cluster.send(router, "PUT", POINTS, upsert, headers)[0] == 200)
        ids = cluster.read_point_ids(router, "items", {"x-raftvec-tenant": "acme"}, timeout_s=20)
        # The overridden shard has lost its part of both writes, so only it may store ids below 30.
        if ids >= set(range(30)):
            return ["the retry revived the items that the intact shards had deleted"]
        return []


run_main(run_scenario)
