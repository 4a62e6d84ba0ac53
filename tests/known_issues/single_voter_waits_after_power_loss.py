"""After a power loss from which one of three nodes does not return, a shard with its only voter stays down.

`--control` starts all three nodes.
"""

from harness.cluster import Cluster, get_node_number
from harness.script import IS_CONTROL, poll_until, run_script, wait_until

NODES = [0, 1, 2]


def find_voters(cluster):
    """Return the nodes that have the only shard, or none while it moves."""
    status = cluster.get_status(0)
    if not status or status["moves"]:
        return []
    return [get_node_number(node) for node in status["nodes"] if node["replicas"]]


def find_violations():
    with Cluster() as cluster:
        cluster.create_collection("items", replication_factor=1)
        cluster.upsert_points("items", range(100))
        voter = wait_until(lambda: find_voters(cluster), description="placement")[0]
        cluster.cut_power(NODES)
        for node in NODES:
            if IS_CONTROL or node != (voter + 1) % 3:
                cluster.start_node(node)
        if poll_until(lambda: cluster.read_point_ids(voter, "items"), 30) == set(range(100)):
            return []
        print(cluster.format_status(voter))
        print(cluster.run_command(voter, "cluster", "recover", "--no-disk-restored"))
        return ["a shard whose only voter runs serves no read 30 s after the power loss"]


run_script(find_violations)
