"""While one of three voters is down, a tenant grows to ten times the target without a split.

The control stops no node.
"""

from harness.cluster import Cluster
from harness.move_support import NAME, get_layouts, list_replicas, upsert_points
from harness.script import IS_CONTROL, poll_until, run_script

TARGET_ITEM_COUNT = 2_000
TIMEOUT_S = 40


def find_violations():
    with Cluster(node_count=6) as cluster:
        cluster.create_collection(
            NAME, sharding_method="custom", target_shard_item_count=TARGET_ITEM_COUNT
        )
        cluster.wait_until_ready(cluster.nodes)
        if not IS_CONTROL:
            cluster.kill_node(max(list_replicas(cluster, 0)))
        points = [{"id": i, "vector": [i, 1]} for i in range(10 * TARGET_ITEM_COUNT)]
        upsert_points(cluster, "acme", points)
        if poll_until(lambda: len(get_layouts(cluster)["acme"]["shard_indexes"]) > 1, TIMEOUT_S):
            return []
        return [f"{len(points)} items are on one shard after {TIMEOUT_S=}; {TARGET_ITEM_COUNT=}"]


run_script(find_violations)
