"""At cluster version 3, an oversized edit through a proxy of 0.2.0 applies on the other shard.

Promise: docs/http-api.md: from cluster version 3, such an edit gets 400 and changes nothing.
Cause: the router makes the dry run, and that proxy sends each shard only its part (journal 1100).
--control uses a proxy of the tested binary.
"""

import os

from harness import BINARY, IS_CONTROL, PROXY, Cluster, run_check, wait_until

POINTS = "/collections/c/points"


def find_violations() -> list[str]:
    with Cluster(node_count=1) as cluster:
        wait_until(lambda: cluster.call(0, "GET", "/raftvec/cluster")["cluster_version"] >= 3)
        cluster.create_collection("c", shard_count=2, has_tenants=False)
        command = [
            BINARY if IS_CONTROL else os.environ["RAFTVEC_VERSION_2_BINARY"],
            "proxy",
            f"--seeds=127.0.0.1:{cluster.ports[0] + 1}",
            f"--http-addr=127.0.0.1:{cluster.ports[PROXY]}",
        ]
        cluster.start_process(PROXY, command, {})
        wait_until(lambda: cluster.send(PROXY, "POST", f"{POINTS}/count", {})[0] == 200)
        points = [{"id": item_id, "vector": [1, 0]} for item_id in range(20)]
        points[0]["payload"] = {"text": "x" * ((1 << 20) - 100)}
        cluster.call(0, "PUT", POINTS, {"points": points})
        edit = {"filter": {}, "payload": {"note": "x" * 200}}
        status = cluster.send(PROXY, "POST", f"{POINTS}/payload", edit)[0]
        page = cluster.call(0, "POST", f"{POINTS}/scroll", {"limit": 20, "with_payload": ["note"]})
        edited_count = sum("note" in point["payload"] for point in page["points"])
        return [] if (status, edited_count) == (400, 0) else [f"{status=}, {edited_count=}"]


run_check(find_violations)
