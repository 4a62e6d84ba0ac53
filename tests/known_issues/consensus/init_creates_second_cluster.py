"""`cluster init` on a wiped node creates a second cluster if that node is the only join address.

Steps: three nodes with `--join n0`. n0 restarts with an empty disk while n1 and n2 are paused, and
`cluster init` is repeated on it. `--control` lists all three nodes in `--join`.
"""

import time

from cluster_harness import IS_CONTROL, Cluster, run_main, wait_until

NODES = [0, 1, 2]


def run_scenario():
    with Cluster(join_nodes=NODES if IS_CONTROL else [0]) as cluster:
        cluster.initialize_cluster(NODES)
        cluster.create_collection(0, "items", replication_factor=3)
        cluster.check_upsert(0, "items", [1])
        cluster_id = cluster.get_status(1)["cluster_id"]
        cluster.kill_node(0)
        cluster.delete_disk(0)
        cluster.delete_markers(0)
        for node in (1, 2):
            cluster.pause_node(node)
        cluster.start_node(0)
        wait_until(lambda: cluster.send(0, "GET", "/livez")[0] == 200, 30, "/livez")
        print("cluster init:", cluster.run_command(0, "cluster", "init"))
        for node in (1, 2):
            cluster.resume_node(node)
        time.sleep(5)
        violations = []
        new_cluster_id = cluster.get_status(0)["cluster_id"]
        if new_cluster_id != cluster_id:
            violations.append(
                f"n0 runs cluster {new_cluster_id}, and n1 and n2 were in {cluster_id}"
            )
            body = {"vectors": {"size": 2, "distance": "Euclid"}}
            cluster.send(0, "PUT", "/collections/items", body)
            status = cluster.upsert_points(0, "items", [2])
            reads = {node: cluster.read_point_ids(node, "items") for node in NODES}
            violations.append(
                f"upsert of id 2 on n0 has status {status}; linearizable reads by node: {reads}"
            )
        return violations


run_main(run_scenario)
