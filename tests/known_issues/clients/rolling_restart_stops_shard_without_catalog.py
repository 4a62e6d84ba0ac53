"""A rolling restart stops a shard whose three replicas run, if the catalog is down.

Promise: docs/operations.md: reads, writes, restarts and /readyz work without a catalog leader.
Trigger: two of the catalog's three voters are down. The shard's nodes restart in turn.
Cause: LocalView::get_shard refuses requests below MembershipVerified.
--control stops one catalog voter. It imports the harness of tests/known_issues/clients.
"""

import subprocess
import time

from harness import BINARY, IS_CONTROL, Cluster, run_check, wait_until


def find_violations() -> list[str]:
    with Cluster(node_count=5) as cluster:
        wait_until(lambda: cluster.call(0, "GET", "/raftvec/cluster")["cluster_version"] >= 2)
        names = [f"c{index}" for index in range(6)]
        for name in names:
            cluster.create_collection(name, has_tenants=False)
        time.sleep(5)
        nodes = cluster.call(0, "GET", "/raftvec/cluster")["nodes"]
        statuses = {int(row["node"]["name"][1:]): row for row in nodes}
        catalog_nodes = {node for node, status in statuses.items() if status.get("catalog_replica")}
        assert len(catalog_nodes) == 3, nodes
        shard_nodes = {name: set() for name in names}
        for node, status in statuses.items():
            for replica in status["replicas"]:
                shard_nodes[replica["collection"]].add(node)
        name = next(name for name in names if len(catalog_nodes - shard_nodes[name]) == 2)
        for node in sorted(catalog_nodes - shard_nodes[name])[IS_CONTROL:]:
            cluster.kill_process(node)
        cluster.nodes, all_nodes = sorted(shard_nodes[name]), cluster.nodes

        def send_writes():
            body = {"points": [{"id": 1, "vector": [1, 0]}]}
            path = f"/collections/{name}/points"
            return [cluster.send(node, "PUT", path, body)[:2] for node in shard_nodes[name]]

        for restart_count in range(1, 4):
            cluster.nodes = sorted(shard_nodes[name])
            leader = cluster.find_leader(name)
            cluster.nodes = all_nodes
            cluster.kill_process(leader)
            cluster.start_node(leader)
            time.sleep(8)
            responses = send_writes() + send_writes()
            print(f"restart_count={restart_count}: {[status for status, _ in responses]}")
            if all(status != 200 for status, _ in responses):
                url = f"--url=http://127.0.0.1:{cluster.ports[leader]}"
                subprocess.run([BINARY, "cluster", "status", url], check=False)
                return [f"{name}: no write succeeds after {restart_count=}: {responses[-1]}"]
        return []


run_check(find_violations)
