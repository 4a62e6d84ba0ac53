"""A shard that was created while n2 was down stays down if n1 fails before n2 returns.

It has two voters, and the third can be added only by both. `--control` creates it before n2 stops.
"""

import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, poll_until, run_script


def find_violations():
    with Cluster() as cluster:
        if IS_CONTROL:
            cluster.create_collection("items", replication_factor=3)
        cluster.kill_node(2)
        time.sleep(4)
        if not IS_CONTROL:
            cluster.create_collection("items", replication_factor=3)
        cluster.upsert_points("items", [1])
        cluster.kill_node(1)
        cluster.start_node(2)
        if poll_until(lambda: cluster.read_point_ids(0, "items"), 40) == {1}:
            return []
        print(cluster.format_status(0))
        return ["two of three nodes run, but the shard serves no read after 40 s"]


run_script(find_violations)
