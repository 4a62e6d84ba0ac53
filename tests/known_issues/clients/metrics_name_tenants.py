"""/metrics has a label with the names of the busiest tenants. The control sends no query."""

import time

from harness import IS_CONTROL, Cluster, run_check

TENANT = "customer-name"


def find_violations():
    with Cluster() as cluster:
        cluster.create_collection("c")
        cluster.call(
            0,
            "PUT",
            "/collections/c/points",
            {"shard_key": TENANT, "points": [{"id": 1, "vector": [1, 2]}]},
        )
        for _ in range(1200):
            if not IS_CONTROL:
                cluster.call(
                    0, "POST", "/collections/c/points/query", {"shard_key": TENANT, "query": [1, 2]}
                )
            time.sleep(0.01)
        return [
            f"/metrics has: {line}"
            for line in cluster.send(0, "GET", "/metrics")[1].decode().splitlines()
            if TENANT in line
        ]


run_check(find_violations)
