"""A dead node's shard is not repaired while the other node of its rack is full, although an empty node exists.

Six nodes in three racks hold one large replica each. A seventh, empty node is in the first rack. A node of
the third rack is killed. With --control, the empty node is in the third rack.
"""

import time

from harness.bulk import log, upsert_rows
from harness.cluster import Cluster, get_node_number
from harness.script import IS_CONTROL, SetupError, poll_until, run_script

MEMORY_LIMIT_MIB, DIMENSION, PAYLOAD_BYTES, ROW_COUNT, BATCH_ROW_COUNT = 400, 16, 4000, 64_000, 500
REPLACE_DELAY_S, REPAIR_TIMEOUT_S = 5, 60
DEAD_NODE, EMPTY_NODE = 2, 8 if IS_CONTROL else 6


def list_voters(cluster):
    status = cluster.get_status(0)
    numbers = {node["node"]["id"]: get_node_number(node) for node in status["nodes"]}
    return [
        [numbers[id] for id in shard["node_ids"]] for shard in status["collections"][0]["shards"]
    ]


def find_violations():
    options = [f"--memory-limit-mib={MEMORY_LIMIT_MIB}", f"--replace-delay-s={REPLACE_DELAY_S}"]
    with Cluster(6, options=options) as cluster:
        cluster.create_collection(
            "passages", vectors={"size": DIMENSION, "distance": "Cosine"}, shard_number=2
        )
        for first_id in range(0, ROW_COUNT, BATCH_ROW_COUNT):
            ids = range(first_id, first_id + BATCH_ROW_COUNT)
            if not poll_until(
                lambda: upsert_rows(0, "passages", ids, DIMENSION, PAYLOAD_BYTES)[0] == 200, 30
            ):
                raise SetupError(f"the upsert of {first_id=} is refused")
        cluster.nodes.append(EMPTY_NODE)
        cluster.start_node(EMPTY_NODE)
        cluster.wait_until_ready(cluster.nodes)
        time.sleep(10)
        log(f"voters: {list_voters(cluster)}")
        cluster.kill_node(DEAD_NODE)
        is_repaired = lambda: (
            time.sleep(1) or all(DEAD_NODE not in voters for voters in list_voters(cluster))
        )
        if poll_until(is_repaired, REPAIR_TIMEOUT_S):
            log(f"voters: {list_voters(cluster)}")
            return []
        print(cluster.format_status(0))
        return [
            f"n{DEAD_NODE} is not replaced after {REPAIR_TIMEOUT_S=}, and n{EMPTY_NODE} is empty"
        ]


run_script(find_violations)
