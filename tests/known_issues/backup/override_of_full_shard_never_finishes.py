"""The recovery after `force-rejoin` never finishes if the rows do not fit into its target, and the target refuses deletions.

Trigger: shard 2 is nearly full. The operator deletes a large tenant there and moves one of 48 MB to it. The disks of the
source and of shard 2 are then restored from before that.
`--control` omits the move.
"""

import random
import re

from operator_cluster import IS_CONTROL, Cluster, run_check, wait_until
from single_replica_setup import (
    POINTS,
    ROUTES,
    copy_disk,
    create_collection,
    list_tenant_names,
    move_tenant,
    override_shards,
    restore_disk,
)

TEXT = random.randbytes(4000).hex()


def build_points(first_id):
    ids = range(first_id, first_id + 50)
    return [{"id": i, "vector": [i, 1], "payload": {"text": TEXT}} for i in ids]


def find_problems():
    with Cluster(5, rack_count=5, options=["--memory-limit-mib=400"]) as cluster:
        nodes = create_collection(cluster, {"size": 2, "distance": "Dot"})
        small, large, entry = next(list_tenant_names(1)), next(list_tenant_names(2)), nodes[4]

        def get_memory_share():
            metrics = cluster.send(nodes[2], "GET", "/metrics")[1].decode()
            values = dict(re.findall(r"(?m)^raftvec_node_memory_(\w+)_bytes\S* (\S+)", metrics))
            return float(values["used"]) / float(values["growth_limit"])

        for start in range(0, 6000, 50):
            cluster.call("PUT", POINTS, {"shard_key": small, "points": build_points(start)})
        move_tenant(cluster, small, [3])
        refusal_count = 0
        for start in range(0, 100_000, 50):
            points = build_points(start)
            if cluster.send(entry, "PUT", POINTS, {"shard_key": large, "points": points})[0] == 503:
                if (refusal_count := refusal_count + 1) == 5:
                    break
                cluster.stop_node(nodes[2])
                cluster.start_node(nodes[2])
                cluster.wait_ready()
        print("items", start, "share of the growth limit", get_memory_share())
        for shard_index in (2, 3):
            copy_disk(cluster, nodes[shard_index])
        cluster.call("DELETE", f"{ROUTES}/tenants/{large}")
        wait_until(lambda: get_memory_share() < 0.5)
        cluster.call("PUT", POINTS, {"shard_key": small, "points": [{"id": 10, "vector": [1, 1]}]})
        if not IS_CONTROL:
            move_tenant(cluster, small, [2])
        for shard_index in (2, 3):
            restore_disk(cluster, nodes[shard_index])
        has_recovered = override_shards(cluster, entry)
        print("share of the growth limit", get_memory_share())
        print(
            "DELETE of the large tenant:",
            cluster.send(entry, "DELETE", f"{ROUTES}/tenants/{large}"),
        )
        print(
            "outages:",
            cluster.get_status(entry)["outages"],
            "readyz:",
            cluster.send(nodes[2], "GET", "/readyz?full=true"),
        )
        return (
            [] if has_recovered else ["shards 2 and 3 refuse all requests 40 s after force-rejoin"]
        )


run_check(find_problems)
