"""One start with a wrong `--data-dir` makes the intact directory count as "data lost" afterwards.

Steps: two of three nodes restart with an empty data directory, as with a missing mount. The status advises
to check `--data-dir`. The operator corrects it and restarts them. `--control` omits the wrong start.
"""

import time

from cluster_harness import IS_CONTROL, Cluster, poll_until, run_main

NODES, MISCONFIGURED_NODES = [0, 1, 2], [0, 1]


def run_scenario():
    with Cluster() as cluster:
        cluster.initialize_cluster(NODES)
        cluster.create_collection(0, "items", replication_factor=3)
        cluster.check_upsert(0, "items", [1])
        for node in MISCONFIGURED_NODES:
            cluster.kill_node(node)
        if not IS_CONTROL:
            for node in MISCONFIGURED_NODES:
                (cluster.root / f"n{node}").rename(cluster.root / f"intact{node}")
                cluster.start_node(node)
            time.sleep(4)
            for node in MISCONFIGURED_NODES:
                cluster.kill_node(node)
                cluster.delete_disk(node)
                (cluster.root / f"intact{node}").rename(cluster.root / f"n{node}")
        for node in MISCONFIGURED_NODES:
            cluster.start_node(node)
        if poll_until(lambda: cluster.upsert_points(2, "items", [2], timeout_s=1) == 200, 20):
            return []
        cluster.get_status(2)
        time.sleep(6)
        print(
            "cluster recover:", cluster.run_command(2, "cluster", "recover", "--no-disk-restored")
        )
        if cluster.upsert_points(2, "items", [2]) == 200:
            return []
        return [
            "all three disks are intact and all nodes run, but the shard and the catalog need force-rejoin"
        ]


run_main(run_scenario)
