"""`force-rejoin` cannot resume a shard whose only surviving log names voters that have left it.

Steps: copy the disks at replication_factor 3, lower it to 1, and restore the remaining voter's copy. The
replica reports the loss and waits. The operator runs the override. `--control` copies the disk afterwards.
"""

import time

from cluster_harness import IS_CONTROL, Cluster, poll_until, run_main

NODES = [0, 1, 2]


def copy_stopped_disks(cluster):
    for node in NODES:
        cluster.kill_node(node)
        cluster.copy_disk(node, f"old-disk{node}")
        cluster.start_node(node)
        cluster.wait_until_ready(NODES)


def run_scenario():
    with Cluster() as cluster:
        cluster.initialize_cluster(NODES)
        cluster.create_collection(0, "items", replication_factor=3)
        cluster.check_upsert(0, "items", [1])
        if not IS_CONTROL:
            copy_stopped_disks(cluster)
        cluster.check_command(0, "cluster", "set-replicas", "items", "--replication-factor", 1)
        (voter,), _ = cluster.wait_for_placement(0, "items", 1)
        if IS_CONTROL:
            copy_stopped_disks(cluster)
        cluster.check_upsert(0, "items", [2])
        time.sleep(2)
        cluster.kill_node(voter)
        cluster.restore_disk(voter, f"old-disk{voter}")
        cluster.start_node(voter)
        time.sleep(4)
        for _ in range(2):
            print(
                cluster.run_command(
                    voter, "cluster", "force-rejoin", "--collection=items", "--accept-data-loss"
                )
            )
            if poll_until(lambda: cluster.read_point_ids(voter, "items"), 10):
                return []
        print(cluster.format_status(voter))
        return ["the shard does not serve after two overrides, although every node runs"]


run_main(run_scenario)
