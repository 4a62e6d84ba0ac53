"""A catalog leader that has lost its majority still reports `raftvec_node_catalog_leader 1`.

RaftvecCatalogHasNoLeader is `absent(raftvec_node_catalog_leader == 1)`, so it never fires.
The control kills the leader and one follower in place of the two followers.
"""

import time

from operator_cluster import IS_CONTROL, Cluster, run_check

OBSERVATION_S = 20


def list_reported_leaders(cluster):
    responses = {node: cluster.send(node, "GET", "/metrics")[1].decode() for node in cluster.nodes}
    return [node for node, text in responses.items() if "\nraftvec_node_catalog_leader 1\n" in text]


def find_problems():
    with Cluster() as cluster:
        (leader,) = list_reported_leaders(cluster)
        followers = [node for node in cluster.nodes if node != leader]
        killed_nodes = [leader, followers[0]] if IS_CONTROL else followers
        for node in killed_nodes:
            cluster.kill_node(node)
        (survivor,) = set(cluster.nodes) - set(killed_nodes)
        time.sleep(OBSERVATION_S)
        summary = cluster.run_checked("cluster", "status", node=survivor).splitlines()[0]
        assert "catalog leader: none" in summary, summary
        if leaders := list_reported_leaders(cluster):
            return [
                f"after {OBSERVATION_S} s the status says {summary!r}, but nodes {leaders} report leadership"
            ]
    return []


run_check(find_problems)
