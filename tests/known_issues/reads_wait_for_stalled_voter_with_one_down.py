"""With one of three voters down, a read without a token waits while another voter stalls.

No lease lets a leader answer without a majority. `--control` leaves all three voters running.
"""

import signal
import threading
import time

from harness.cluster import Cluster, get_node_number
from harness.script import IS_CONTROL, run_script, wait_until

STALL_DURATION_S = 0.4


def list_leaders(cluster):
    return [
        get_node_number(status)
        for status in cluster.get_status(0)["nodes"]
        if any(replica["is_leader"] for replica in status["replicas"])
    ]


def find_violations():
    with Cluster() as cluster:
        cluster.create_collection("items")
        cluster.upsert_points("items", [1])
        leader = wait_until(lambda: list_leaders(cluster), description="a leader")[0]
        stopped_node, stalled_node = (node for node in cluster.nodes if node != leader)
        if not IS_CONTROL:
            cluster.kill_node(stopped_node)
        wait_until(lambda: cluster.read_point_ids(leader, "items"), description="a read")
        resumption = threading.Timer(
            STALL_DURATION_S, cluster.signal_node, (stalled_node, signal.SIGCONT)
        )
        cluster.signal_node(stalled_node, signal.SIGSTOP)
        resumption.start()
        time.sleep(STALL_DURATION_S / 8)
        start_time = time.monotonic()
        point_ids = cluster.read_point_ids(leader, "items")
        duration_s = time.monotonic() - start_time
        resumption.join()
        if point_ids and duration_s < STALL_DURATION_S / 2:
            return []
        return [f"the read returned {point_ids=} after {duration_s=:.2f}"]


run_script(find_violations)
