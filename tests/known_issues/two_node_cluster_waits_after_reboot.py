"""In a cluster of two nodes, a reboot of the catalog's only voter while the other node is down stops everything.

The stopped node has no replica. `--control` leaves it running.
"""

import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, poll_until, run_script


def find_violations():
    with Cluster(node_count=1) as cluster:
        cluster.create_collection("items", replication_factor=1)
        cluster.upsert_points("items", range(100))
        # A node admits another only if its join addresses include one besides its own.
        cluster.nodes.append(1)
        cluster.kill_node(0)
        cluster.start_node(0)
        cluster.start_node(1)
        cluster.wait_until_ready(cluster.nodes)
        time.sleep(5)
        if not IS_CONTROL:
            cluster.kill_node(1)
        time.sleep(18)
        cluster.cut_power([0])
        cluster.start_node(0)
        if poll_until(lambda: cluster.read_point_ids(0, "items"), 30) == set(range(100)):
            return []
        print(cluster.format_status(0))
        return ["n0 has every replica, but serves no read 30 s after its reboot"]


run_script(find_violations)
