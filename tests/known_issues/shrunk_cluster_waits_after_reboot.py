"""A cluster that was shrunk to one node serves nothing after a plain reboot.

Two of three nodes are drained and removed. The last keeps its `serve` command, whose `--join` lists them.
`--control` restarts the process without a reboot.
"""

import signal

from harness.cluster import Cluster
from harness.script import IS_CONTROL, poll_until, run_script, wait_until


def find_violations():
    with Cluster() as cluster:
        cluster.create_collection("items", replication_factor=1, shard_number=3)
        cluster.upsert_points("items", range(100))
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


run_script(find_violations)
