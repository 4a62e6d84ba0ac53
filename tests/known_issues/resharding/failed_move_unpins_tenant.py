"""After an operator's second move of a tenant fails, the planner undoes the first. This takes six minutes.

The second move fails because a payload index is on only some shards. With --control, there is no second move.
"""

import time

from local_cluster import COLLECTION, IS_CONTROL, Cluster, run_script

WAIT_SECONDS = 450


def find_violations():
    with Cluster(node_count=4) as cluster:
        spec = {
            "vectors": {"size": 2, "distance": "Dot"},
            "shard_number": 3,
            "sharding_method": "custom",
        }
        cluster.call(0, "PUT", COLLECTION, spec | {"replication_factor": 3})
        points = [{"id": id, "vector": [1, id]} for id in range(100)]
        cluster.call(0, "PUT", f"{COLLECTION}/points", {"shard_key": "acme", "points": points})
        cluster.move_tenant("acme", [0, 1])
        if not IS_CONTROL:
            index = (
                "PUT",
                f"{COLLECTION}/index",
                {"field_name": "language", "field_schema": "keyword"},
            )
            assert any(
                cluster.send(node, *index, {"x-raftvec-routing": "local"})[0] == 504
                for node in cluster.nodes
            )
            cluster.start_move("acme", [0, 1, 2])
            assert cluster.wait_for_move("acme")["state"] == "failed"
            cluster.call(0, *index)
        for elapsed_s in range(WAIT_SECONDS):
            layout = cluster.get_layout("acme")
            if layout["shard_indexes"] != [0, 1]:
                return [
                    f"after {elapsed_s} s the planner has replaced the operator's layout [0, 1]: {layout}"
                ]
            time.sleep(1)
        return []


run_script(find_violations)
