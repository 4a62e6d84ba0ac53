"""A voter that lacks the memory for entries it missed never reaches later deletes, and blocks all writes.

n2 has less memory than its peers, and is filled until MEMORY_FULL. While it restarts, the shard accepts more
items. Then every item is deleted, as the error advises. With --control, nothing is added during the restart.
"""

import time

from harness.cluster import Cluster
from harness.recovery_support import (
    MIB,
    RowEncoder,
    get_metrics,
    list_replica_values,
    load_rows,
    log,
    send_upsert,
)
from harness.script import IS_CONTROL, SetupError, poll_until, run_script

SMALL_NODE, SMALL_LIMIT_MIB, LIMIT_MIB = 2, 300, 1000
PAYLOAD_BYTES, BATCH_ROW_COUNT, MISSED_MIB, RESUME_TIMEOUT_S = 4000, 200, 150, 90
SHARD_COUNT = 12


class UnevenCluster(Cluster):
    def start_node(self, node):
        self.options = [
            f"--memory-limit-mib={SMALL_LIMIT_MIB if node == SMALL_NODE else LIMIT_MIB}"
        ]
        super().start_node(node)


def describe_nodes(cluster):
    used_mib = [
        round(get_metrics(cluster, node)["memory_used_bytes"] / MIB) for node in cluster.nodes
    ]
    item_counts, serving_counts = (
        [int(sum(list_replica_values(cluster, node, name))) for node in cluster.nodes]
        for name in ("items", "serving")
    )
    return f"{used_mib=}, {item_counts=}, {serving_counts=}"


def find_violations():
    encoder = RowEncoder(8, PAYLOAD_BYTES)
    with UnevenCluster() as cluster:
        cluster.create_collection(
            "items", vectors={"size": 8, "distance": "Cosine"}, shard_number=SHARD_COUNT
        )
        row_count = 0
        while True:
            body = encoder.encode_upsert(range(row_count, row_count + BATCH_ROW_COUNT))
            if send_upsert(0, "items", body)[1] == "MEMORY_FULL":
                break
            if (row_count := row_count + BATCH_ROW_COUNT) * PAYLOAD_BYTES > LIMIT_MIB * MIB:
                raise SetupError(f"no MEMORY_FULL at {row_count=}")
            time.sleep(0.02)
        time.sleep(3)
        log(f"full at {row_count=}: {describe_nodes(cluster)}")
        cluster.kill_node(SMALL_NODE)
        time.sleep(1.5)
        if not IS_CONTROL:
            missed_count = MISSED_MIB * MIB // PAYLOAD_BYTES
            load_rows(
                0, "items", encoder, range(row_count, row_count + missed_count), BATCH_ROW_COUNT
            )
        cluster.start_node(SMALL_NODE)
        time.sleep(10)
        log(f"returned: {describe_nodes(cluster)}")
        cluster.call(0, "POST", "/collections/items/points/delete", {"filter": {}})
        count = cluster.call(0, "POST", "/collections/items/points/count", {"exact": True})["count"]
        body = encoder.encode_upsert([0])
        if poll_until(
            lambda: send_upsert(0, "items", body)[0] == 200 or time.sleep(1), RESUME_TIMEOUT_S
        ):
            log(f"writes resumed: {describe_nodes(cluster)}")
            return []
        print(cluster.format_status(0))
        result = send_upsert(0, "items", body)
        return [
            f"{RESUME_TIMEOUT_S} s after deletes left {count=}, an upsert gets {result}: {describe_nodes(cluster)}"
        ]


run_script(find_violations)
