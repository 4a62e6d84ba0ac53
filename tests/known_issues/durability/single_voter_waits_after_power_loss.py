"""After a power loss from which one of three nodes does not return, a shard with its only voter stays down.

`--control` starts all three nodes.
"""

from cluster_harness import IS_CONTROL, Cluster, poll_until, run_main

NODES = [0, 1, 2]


def run_scenario():
    with Cluster() as cluster:
        cluster.initialize_cluster(NODES)
        cluster.create_collection(0, "items", replication_factor=1)
        cluster.check_upsert(0, "items", range(100))
        voter = cluster.wait_for_placement(0, "items", 1)[0][0]
        cluster.reboot_nodes(NODES)
        for node in NODES:
            if IS_CONTROL or node != (voter + 1) % 3:
                cluster.start_node(node)
        if poll_until(lambda: cluster.read_point_ids(voter, "items"), 30) == set(range(100)):
            return []
        print(cluster.format_status(voter))
        print(cluster.run_command(voter, "cluster", "recover", "--no-disk-restored"))
        return ["a shard whose only voter runs serves no read 30 s after the power loss"]


run_main(run_scenario)
