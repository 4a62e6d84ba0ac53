"""A replaced machine that returns without a reboot resumes the history from before `force-rejoin`.

n2 is down while n1 is replaced and the override runs, so it learns of neither. It later forms a majority
with n1's former machine. The control reboots that machine first.
"""

import time

from harness.cluster import Cluster
from harness.override_support import POINTS, force_rejoin, start_nodes
from harness.script import IS_CONTROL, poll_until, run_script

REPLACEMENT_MACHINE, EXPECTED_IDS = 5, {2, 3}


def find_violations():
    with Cluster() as cluster:
        cluster.create_collection("c")
        cluster.upsert_points("c", [1, 2])
        time.sleep(2)
        cluster.kill_node(2)
        cluster.kill_node(1)
        cluster.start_node(1, machine=REPLACEMENT_MACHINE)
        force_rejoin(cluster, [0, 1])
        cluster.upsert_points("c", [3])
        cluster.call(0, "POST", f"{POINTS}/delete", {"points": [1]})

        cluster.kill_node(0)
        cluster.kill_node(1)
        if IS_CONTROL:
            cluster.delete_markers(1)
        start_nodes(cluster, [1, 2])
        ids = poll_until(lambda: cluster.read_point_ids(2, "c"), 20)
        if not ids or ids == EXPECTED_IDS:
            return []
        status, _ = cluster.send(2, "PUT", POINTS, {"points": [{"id": 4, "vector": [4, 1]}]})
        cluster.start_node(0)
        time.sleep(10)
        final_ids = [cluster.read_point_ids(node, "c") for node in cluster.nodes]
        print(f"an upsert of id 4 got {status=}; with all nodes up, {final_ids=}")
        return [f"a linearizable read returned {ids=}; {EXPECTED_IDS=}"]


run_script(find_violations)
