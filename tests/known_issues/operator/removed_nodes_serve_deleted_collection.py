"""Two removed nodes that start again serve a deleted collection, and acknowledge writes for its successor.

They held the majority of a shard, and were stopped and removed as the deletion's error advises. Later the whole site
restarts, and their machines start first. The control starts them last.

Variants: `--single-replica` uses replication_factor 1, and `--reboot` deletes the removed nodes' runtime directories.
"""

import json
import shutil
import sys
import time

from operator_cluster import IS_CONTROL, Cluster, run_check, wait_until

SPEC = {
    "vectors": {"size": 2, "distance": "Dot"},
    "replication_factor": 1 if "--single-replica" in sys.argv else 3,
}


def find_problems() -> list[str]:
    with Cluster(7, rack_count=7) as cluster:
        cluster.call("PUT", "/collections/c", SPEC)
        cluster.call("PUT", "/collections/c/points", {"points": [{"id": 1, "vector": [1, 0]}]})
        holders = [
            int(entry["node"]["name"][1:])
            for entry in cluster.get_status()["nodes"]
            if entry["replicas"]
        ]
        removed_nodes = holders[-2:]
        members = [node for node in cluster.nodes if node not in removed_nodes]
        member = members[0]
        for node in removed_nodes:
            cluster.kill_node(node)
        time.sleep(5)
        print(cluster.send(member, "DELETE", "/collections/c"))
        for node in removed_nodes:
            cluster.call("POST", f"/raftvec/cluster/nodes/n{node}/drain", {}, node=member)
        for node in removed_nodes:
            wait_until(
                lambda: cluster.send(member, "DELETE", f"/raftvec/cluster/nodes/n{node}")[0] == 200
            )
        cluster.call("DELETE", "/collections/c", node=member)
        cluster.call("PUT", "/collections/c", SPEC, node=member)
        for node in members:
            cluster.kill_node(node)
        if IS_CONTROL:
            for node in members:
                cluster.start_node(node)
            cluster.wait_ready(members)
        for node in removed_nodes:
            if "--reboot" in sys.argv:
                shutil.rmtree(cluster.root / f"run{node}")
            cluster.start_node(node)
        problems, is_acknowledged, deadline = set(), False, time.monotonic() + 10
        while time.monotonic() < deadline:
            for node in removed_nodes:
                status, response = cluster.send(
                    node, "POST", "/collections/c/points/scroll", {}, timeout_s=3
                )
                if status == 200 and any(
                    point["id"] == 1 for point in json.loads(response)["result"]["points"]
                ):
                    problems.add(
                        "a scroll without a token returns item 1 of the deleted collection"
                    )
                body = {"points": [{"id": 2, "vector": [0, 1]}]}
                is_acknowledged |= (
                    cluster.send(node, "PUT", "/collections/c/points", body, timeout_s=3)[0] == 200
                )
            time.sleep(0.01)
        if not IS_CONTROL:
            for node in members:
                cluster.start_node(node)
        cluster.wait_ready(members)
        if is_acknowledged and 2 not in cluster.read_items("c", node=member):
            problems.add("the upsert of item 2 got 200, but the collection lacks it")
        return sorted(problems)


run_check(find_problems)
