"""Overlapping large payload edits on an intact shard keep an overridden shard from ever serving.

In the control, each edit is small enough to apply in one entry.
"""

import time

from harness.cluster import Cluster
from harness.move_support import (
    NAME,
    C,
    create_tenant_collection,
    get_layouts,
    keep_editing_payloads,
    list_replicas,
    replace_disks,
    upsert_points,
)  # fmt: skip
from harness.script import IS_CONTROL, SetupError, poll_until, run_script, wait_until

EDITED_ITEM_COUNT = 500 if IS_CONTROL else 30_000
TIMEOUT_S = 60


def find_violations():
    with Cluster(node_count=6) as cluster:
        create_tenant_collection(cluster, {"size": 2, "distance": "Dot"}, 2)
        for number in range(30):
            upsert_points(cluster, f"tenant-{number}", [{"id": 0, "vector": [1, 1]}])
        layouts = get_layouts(cluster).items()
        edited_tenants, other_tenants = (
            [name for name, known in layouts if known["shard_indexes"] == [index]]
            for index in (0, 1)
        )
        edited_tenants = edited_tenants[:10]
        points = [{"id": point_id, "vector": [1, 1]} for point_id in range(EDITED_ITEM_COUNT)]
        # Unequal sizes keep the edits from ending together.
        for index, tenant in enumerate(edited_tenants):
            upsert_points(cluster, tenant, points[index * len(points) // 15 :])
        stopped_node, *lost_nodes = sorted(list_replicas(cluster, 1))
        cluster.kill_node(stopped_node)
        replace_disks(cluster, lost_nodes, [stopped_node])
        wait_until(lambda: f"NEEDS AN OPERATOR: {NAME}/1" in cluster.format_status(0))

        body = {"shard_key": other_tenants[0]}
        send_count = lambda: cluster.send(0, "POST", f"{C}/points/count", body)
        is_serving = lambda: send_count()[0] == 200
        with keep_editing_payloads(cluster, edited_tenants) as status_counts:
            command = ["cluster", "force-rejoin", "--collection", NAME, "--accept-data-loss"]
            cluster.check_command(0, *command)
            start_time = time.monotonic()
            if poll_until(is_serving, TIMEOUT_S):
                print(f"served after {time.monotonic() - start_time:.1f} s; {dict(status_counts)}")
                return []
            response = send_count()
        print(f"edits: {dict(status_counts)}")
        if not poll_until(is_serving, 20):
            raise SetupError(f"shard 1 does not serve without the edits either: {send_count()}")
        return [
            f"shard 1 was down {TIMEOUT_S} s after the override, until the edits ended: {response}"
        ]


run_script(find_violations)
