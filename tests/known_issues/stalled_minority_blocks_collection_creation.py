"""One node with a stalled disk blocks the creation of collections and shards, although four are healthy.

Promise: docs/reference/guarantees.md § Recovery: a collection can be created with one of three nodes down.
Trigger: the log's fsync stalls on one of five nodes. The node still sends heartbeats.
Cause: the placement ignores `is_disk_unwritable`, and a creation needs every voter but aborts only for an unreachable one.
`--control` kills that node instead.
"""

import contextlib
import time

from harness.cluster import Cluster
from harness.faults import delay_log_syncs
from harness.script import IS_CONTROL, poll_until, run_script

STALLED_NODE, TIMEOUT_S = 4, 40


def find_violations():
    with Cluster(node_count=5) as cluster, contextlib.ExitStack() as faults:
        cluster.create_collection("c", shard_number=5)
        if IS_CONTROL:
            cluster.kill_node(STALLED_NODE)
        else:
            faults.enter_context(delay_log_syncs(cluster, [STALLED_NODE], 600_000))
        # The node reports its disk as stalled once a write has taken 2 s.
        points = [{"id": point_id, "vector": [1, 1]} for point_id in range(50)]
        poll_until(
            lambda: cluster.send(0, "PUT", "/collections/c/points", {"points": points})[0] == 200,
            30,
        )
        time.sleep(8)
        cluster.upsert_points("c", range(50))
        body, responses = {"vectors": {"size": 2, "distance": "Dot"}, "shard_number": 5}, []

        def create_collection():
            responses.append(cluster.send(0, "PUT", "/collections/d", body))
            return responses[-1][0] == 200

        is_created = poll_until(create_collection, TIMEOUT_S)
        print(cluster.format_status(0))
        if not IS_CONTROL:
            cluster.processes[STALLED_NODE].kill()
        return [] if is_created else [f"no creation in {TIMEOUT_S} s: {responses[-1]}"]


run_script(find_violations)
