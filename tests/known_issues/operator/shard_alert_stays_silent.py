"""RaftvecShardRefusesWrites and RaftvecShardLacksReplica cannot fire when all of a shard's nodes are down.

Both sum `raftvec_replica_serving` or `raftvec_replica_leader` by shard, and only the nodes that hold
a replica export these series. The control leaves one replica running.
"""

import time

from operator_cluster import IS_CONTROL, Cluster, run_check


def read_serving_values(cluster):
    prefix = 'raftvec_replica_serving{collection="passages",shard="0"} '
    values = {}
    for node in cluster.nodes:
        for line in cluster.send(node, "GET", "/metrics")[1].decode().splitlines():
            if line.startswith(prefix):
                values[node] = float(line.removeprefix(prefix))
    return values


def find_problems():
    with Cluster(node_count=6) as cluster:
        cluster.call("PUT", "/collections/passages", {"vectors": {"size": 2, "distance": "Dot"}})
        holders = list(read_serving_values(cluster))
        assert len(holders) == 3, holders
        for node in holders[1:] if IS_CONTROL else holders:
            cluster.kill_node(node)
        time.sleep(5)
        survivor = next(node for node in cluster.nodes if node not in holders)
        status, _ = cluster.send(survivor, "POST", "/collections/passages/points/count", {})
        assert status == 503, status
        if not read_serving_values(cluster):
            return [
                "the shard is down, and no node exports a series from which its alerts could fire"
            ]
    return []


run_check(find_problems)
