"""A cluster that was shrunk to one node serves nothing after a plain reboot.

Two of three nodes are drained and removed. The last keeps its `serve` command, whose `--join` lists them.
`--control` restarts the process without a reboot.
"""

import signal

from cluster_harness import IS_CONTROL, Cluster, poll_until, run_main, wait_until


def run_scenario():
    with Cluster() as cluster:
        cluster.initialize_cluster([0, 1, 2])
        cluster.create_collection(0, "items", replication_factor=1, shard_count=3)
        cluster.check_upsert(0, "items", range(100))
        for node in (2, 1):
            wait_until(
                lambda: cluster.run_command(0, "cluster", "drain", f"n{node}")[0] == 0,
                60,
                "the drain",
            )
            wait_until(
                lambda: cluster.run_command(0, "cluster", "remove", f"n{node}")[0] == 0,
                60,
                "the removal",
            )
            cluster.kill_node(node)
        cluster.kill_node(0, signal.SIGTERM)
        if not IS_CONTROL:
            cluster.delete_markers(0)
        cluster.start_node(0)
        if poll_until(lambda: cluster.read_point_ids(0, "items"), 30) == set(range(100)):
            return []
        print(cluster.format_status(0))
        return ["the only node of the cluster serves no read 30 s after its reboot"]


run_main(run_scenario)
