"""One stopped node blocks all keyed writes to a collection with three replicas.

Its deleted predecessor had one replica of each shard. --control gives the predecessor another name.
"""

import time

from harness import IS_CONTROL, Cluster, run_check, wait_until

SPEC = {"vectors": {"size": 2, "distance": "Dot"}, "shard_number": 3}
POINTS = "/collections/c/points"
UPSERT = {"points": [{"id": 1, "vector": [1, 0]}]}


def find_violations():
    with Cluster() as cluster:
        predecessor_path = "/collections/other" if IS_CONTROL else "/collections/c"
        cluster.call(0, "PUT", predecessor_path, SPEC | {"replication_factor": 1})
        cluster.call(0, "DELETE", predecessor_path)
        cluster.call(0, "PUT", "/collections/c", SPEC | {"replication_factor": 3})
        cluster.wait_until_ready()
        cluster.kill_process(2)
        wait_until(lambda: cluster.send(0, "PUT", POINTS, UPSERT)[0] == 200)
        end_time = time.monotonic() + 20
        while time.monotonic() < end_time:
            status, text, _ = cluster.send(0, "PUT", POINTS, UPSERT, {"Idempotency-Key": "new"})
            if status == 200:
                return []
        return [f"keyed writes failed for 20 s: status={status}: {text[:300]}"]


run_check(find_violations)
