"""A shard that was overridden without a catalog leader resumes the history that it has given up.

The override continues from a voter that the lost history had demoted, beside a disk that was restored
from before the demotion, and cannot revoke it. That voter is then killed, the other disk is emptied,
and the missing voter and the catalog return. In the control, the catalog stays up.
"""

import shutil
import time

from harness.cluster import Cluster
from harness.override_support import (
    POINTS,
    get_replica,
    read_local_ids,
    start_nodes,
    upsert_each_point,
)
from harness.script import IS_CONTROL, poll_until, run_script, wait_until

EXPECTED_IDS = [2, 3]


def find_violations():
    with Cluster(node_count=6) as cluster:
        cluster.create_collection("c")
        cluster.upsert_points("c", [1, 2])
        cluster.wait_until_ready(cluster.nodes)
        voters = [node for node in cluster.nodes if get_replica(cluster, node)]
        survivor, restored, missing = voters
        disk, saved_disk = cluster.get_data_directory(restored), cluster.root / "saved-disk"
        cluster.kill_node(restored)
        shutil.copytree(disk, saved_disk)
        cluster.start_node(restored)
        cluster.wait_until_ready(cluster.nodes)

        cluster.kill_node(survivor)
        get_demoted_id = lambda: get_replica(cluster, missing).get("demoted_node_id")
        wait_until(get_demoted_id, description="the demotion")
        upsert_each_point(cluster, missing, [100])
        stopped_nodes = [] if IS_CONTROL else sorted(set(cluster.nodes) - set(voters))[1:]
        for node in [missing, *stopped_nodes]:
            cluster.kill_node(node)
        cluster.cut_power([restored])
        shutil.rmtree(disk)
        saved_disk.rename(disk)
        start_nodes(cluster, [survivor, restored])

        def override_shard():
            time.sleep(2)
            body = {"collection": "c", "accept_data_loss": True}
            cluster.send(survivor, "POST", "/raftvec/cluster/force-rejoin", body)
            return poll_until(lambda: read_local_ids(cluster, survivor), 3)

        wait_until(override_shard, description="serving after force-rejoin")
        upsert_each_point(cluster, survivor, [3])
        cluster.call(survivor, "POST", f"{POINTS}/delete", {"points": [1]})

        cluster.kill_node(survivor)
        cluster.cut_power([restored])
        shutil.rmtree(disk)
        start_nodes(cluster, [restored, missing, *stopped_nodes])
        ids = poll_until(lambda: read_local_ids(cluster, missing), 25)
        if not ids or ids == EXPECTED_IDS:
            return []
        return [f"a linearizable read returned {ids=}; {EXPECTED_IDS=}"]


run_script(find_violations)
