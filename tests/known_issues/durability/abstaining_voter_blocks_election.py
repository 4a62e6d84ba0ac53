"""With two of six catalog voters down, the catalog stops if its leader restarts with an empty disk.

Six nodes in three racks. One rack is down. Four voters run, and three of them are intact, which is what the
rejoin rule asks for. `--control` replaces the disk of a follower.
"""

import time

from cluster_harness import IS_CONTROL, Cluster, HarnessError, poll_until, run_main

NODES = list(range(6))


def run_scenario():
    with Cluster() as cluster:
        cluster.initialize_cluster(NODES)
        if len(cluster.list_replicas(0, "")) != 6:
            raise HarnessError("the catalog does not have six voters")
        leader = cluster.find_catalog_leader(0)
        for node in NODES:
            if node % 3 == (leader + 1) % 3:
                cluster.kill_node(node)
        time.sleep(3)
        follower, observer = [node for node in cluster.processes if node != leader][:2]
        wiped = follower if IS_CONTROL else leader
        cluster.kill_node(wiped)
        cluster.delete_disk(wiped)
        cluster.start_node(wiped)
        is_serving = lambda: (
            cluster.list_replicas(observer, "").get(wiped, {}).get("phase") == "serving"
        )
        if poll_until(is_serving, 25):
            return []
        print(cluster.format_status(observer))
        outages = cluster.list_outages(observer)
        for arguments in (
            ["recover", "--no-disk-restored"],
            ["force-rejoin", "--catalog", "--accept-data-loss"],
        ):
            print(
                arguments,
                cluster.run_command(observer, "cluster", *arguments),
                "serving:",
                poll_until(is_serving, 8),
            )
        return [f"the catalog has no leader after 25 s with four of six voters: {outages}"]


run_main(run_scenario)
