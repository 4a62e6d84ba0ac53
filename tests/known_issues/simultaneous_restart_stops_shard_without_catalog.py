"""A restart of all running nodes at once stops a shard whose three replicas run, if the catalog is down.

Promise: docs/internals/membership.md: reads, writes, restarts and /readyz work without a catalog
leader.
Trigger: two of the catalog's three voters are down. The other three nodes restart together.
Cause: they cannot tell this from having been removed while they were stopped (journal 965).
--control stops one catalog voter.
"""

import time

from harness.cluster import Cluster, get_node_number
from harness.script import IS_CONTROL, run_script


def find_violations() -> list[str]:
    with Cluster(node_count=5) as cluster:
        names = [f"c{index}" for index in range(6)]
        for name in names:
            cluster.create_collection(name)
        time.sleep(5)
        nodes = cluster.call(0, "GET", "/raftvec/cluster")["nodes"]
        statuses = {get_node_number(row): row for row in nodes}
        catalog_nodes = {node for node, status in statuses.items() if status.get("catalog_replica")}
        assert len(catalog_nodes) == 3, nodes
        shard_nodes = {name: set() for name in names}
        for node, status in statuses.items():
            for replica in status["replicas"]:
                shard_nodes[replica["collection"]].add(node)
        name = next(name for name in names if len(catalog_nodes - shard_nodes[name]) == 2)
        for node in sorted(catalog_nodes - shard_nodes[name])[IS_CONTROL:]:
            cluster.kill_node(node)
        for node in shard_nodes[name]:
            cluster.kill_node(node)
        for node in shard_nodes[name]:
            cluster.start_node(node)
        deadline = time.monotonic() + 30
        while time.monotonic() < deadline:
            time.sleep(1)
            body = {"points": [{"id": 1, "vector": [1, 0]}]}
            path = f"/collections/{name}/points"
            response = cluster.send(min(shard_nodes[name]), "PUT", path, body)
            if response[0] == 200:
                return []
        return [f"{name}: no write succeeds within 30 s of the restart: {response}"]


run_script(find_violations)
