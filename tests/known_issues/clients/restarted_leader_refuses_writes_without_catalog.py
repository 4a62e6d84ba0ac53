"""One process restart stops the writes of a shard whose three replicas run, if the catalog is down.

Promise: docs/operations.md: reads, writes, restarts and /readyz work without a catalog leader.
Trigger: two of the catalog's three voters are down. A follower restarts, and is elected
while the leader pauses for 2 s.
Cause: LocalView::get_shard refuses requests below MembershipVerified, but the replica may lead.
--control stops one catalog voter. It imports the harness of tests/known_issues/clients.
"""

import signal
import time

from harness import IS_CONTROL, Cluster, run_check, wait_until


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

        leader = cluster.find_leader(name)
        restarted_node = min(shard_nodes[name] - {leader})
        cluster.nodes = all_nodes
        cluster.kill_process(restarted_node)
        cluster.start_node(restarted_node)
        time.sleep(6)

        def find_shard_leaders():
            return [
                int(row["node"]["name"][1:])
                for row in cluster.call(restarted_node, "GET", "/raftvec/cluster")["nodes"]
                for replica in row["replicas"]
                if replica["collection"] == name and replica["is_leader"]
            ]

        for _ in range(12):
            leaders = find_shard_leaders()
            if leaders == [restarted_node]:
                break
            for node in leaders:
                cluster.processes[node].send_signal(signal.SIGSTOP)
                time.sleep(2)
                cluster.processes[node].send_signal(signal.SIGCONT)
            time.sleep(2)
        assert find_shard_leaders() == [restarted_node], f"{restarted_node=} was not elected"
        responses = send_writes() + send_writes()
        if any(status == 200 for status, _ in responses):
            return []
        outages = cluster.call(restarted_node, "GET", "/raftvec/cluster")["outages"]
        outages = [outage for outage in outages if outage["collection"] == name]
        return [f"{name}: all writes fail with {responses[-1]}; the status has {outages=}"]


run_check(find_violations)
