"""The planner shrinks a six-voter catalog to five while a second voter is down, and a reboot then stops it.

Steps: six nodes in three racks. The two nodes of one rack fail 20 s apart. When the first has been down
for `--replace-delay-s`, the planner removes it from the catalog. A second rack then reboots.
`--control` uses a longer delay, so the catalog still has six voters at the reboot.
"""

import time

from cluster_harness import IS_CONTROL, Cluster, poll_until, run_main, wait_until

NODES = list(range(6))


def run_scenario():
    with Cluster(options=[f"--replace-delay-s={600 if IS_CONTROL else 40}"]) as cluster:
        cluster.initialize_cluster(NODES)
        cluster.create_collection(0, "items", replication_factor=3, shard_count=4)
        cluster.check_upsert(0, "items", range(20))
        leader = next(
            node for node, replica in cluster.list_replicas(0, "").items() if replica["is_leader"]
        )
        first_lost, rebooted = (leader + 1) % 3, (leader + 2) % 3
        cluster.kill_node(first_lost)
        time.sleep(20)
        cluster.kill_node(first_lost + 3)
        time.sleep(25)
        wait_until(
            lambda: not cluster.get_status(leader)["outages"], 5, "no outage before the reboot"
        )
        rebooted_nodes = [rebooted, rebooted + 3]
        for node in rebooted_nodes:
            cluster.kill_node(node)
            cluster.delete_markers(node)
            cluster.start_node(node)
        is_writable = lambda: cluster.upsert_points(leader, "items", range(20), timeout_s=1) == 200
        if poll_until(is_writable, 30):
            return []
        print(cluster.format_status(leader))
        return [
            "30 s after the reboot, the catalog and its shards wait for a node that has been down for 55 s"
        ]


run_main(run_scenario)
