"""`Purge: complete` while the log of a tenant's earlier shard holds an upsert that it refused as STALE_LAYOUT.

The tenant moves, is written through a node with the old layout, and is deleted. In the control a read
corrects that node's layout before the upsert.
"""

import time
from pathlib import Path

from operator_cluster import IS_CONTROL, Cluster, run_check, wait_until

MARKER = "confidential-payload-4711"


def list_files_with_marker(root: Path) -> list[str]:
    paths = []
    for path in sorted(root.glob("n?/**/*")):
        try:
            if path.is_file() and MARKER.encode() in path.read_bytes():
                paths.append(str(path.relative_to(root)))
        except FileNotFoundError:
            pass
    return paths


def find_problems() -> list[str]:
    with Cluster(options=["--purge-interval-s=1"]) as cluster:
        spec = {
            "vectors": {"size": 2, "distance": "Dot"},
            "sharding_method": "custom",
            "shard_number": 2,
        }
        cluster.call("PUT", "/collections/c", spec)
        cluster.call(
            "PUT",
            "/collections/c/points",
            {"shard_key": "acme", "points": [{"id": 1, "vector": [1, 0]}]},
        )
        source_index = cluster.call("GET", "/raftvec/collections/c/layouts")["tenants"][0][
            "shard_indexes"
        ][0]
        cluster.run_checked(
            "reshard", "move", "c", "--tenant", "acme", "--shards", 1 - source_index
        )
        wait_until(lambda: cluster.get_status()["purge"]["is_complete"])
        for node in cluster.nodes:
            if IS_CONTROL:
                cluster.read_items("c", "acme", node)
            points = [{"id": 2 + node, "vector": [0, 1], "payload": {"text": MARKER}}]
            cluster.call(
                "PUT", "/collections/c/points", {"shard_key": "acme", "points": points}, node=node
            )
        cluster.call("DELETE", "/raftvec/collections/c/tenants/acme")
        wait_until(lambda: cluster.get_status()["purge"]["is_complete"])
        problems = []
        for delay_s in (0, 60):
            time.sleep(delay_s)
            if not (paths := list_files_with_marker(cluster.root)):
                break
            problems.append(
                f"{delay_s} s after is_complete=true, the deleted tenant's payload is in {paths}"
            )
        return problems


run_check(find_problems)
