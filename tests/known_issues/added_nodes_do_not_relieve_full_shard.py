"""Nodes that are added to a full cluster get no item, so writes stay refused with MEMORY_FULL.

A collection without tenants outgrows its three nodes, and the operator adds three, as the error
advises. The planner counts the full shard as a target when it adds shards, and excludes it when it
chooses the targets, so it never splits. With --control, the nodes are added before the others are full.
"""

import time

from harness.bulk import get_error_code, get_memory_mib, log, upsert_rows
from harness.cluster import Cluster
from harness.script import IS_CONTROL, SetupError, poll_until, run_script

MEMORY_LIMIT_MIB, DIMENSION, PAYLOAD_BYTES, BATCH_ROW_COUNT = 500, 16, 2000, 500
# The default rule lets a node hold two shards of the target size.
TARGET_ROW_COUNT, CONTROL_ROW_COUNT, MAX_ROW_COUNT = 30_000, 46_000, 300_000
FULL_DURATION_S, SPLIT_TIMEOUT_S = 5, 130


def upsert_batch(first_id):
    ids = range(first_id, first_id + BATCH_ROW_COUNT)
    return upsert_rows(0, "passages", ids, DIMENSION, PAYLOAD_BYTES)


def load_rows():
    """Return the row count once writes have been refused for FULL_DURATION_S."""
    row_count, last_write_time = 0, time.monotonic()
    while row_count < (CONTROL_ROW_COUNT if IS_CONTROL else MAX_ROW_COUNT):
        status, content = upsert_batch(row_count)
        if status == 200:
            row_count, last_write_time = row_count + BATCH_ROW_COUNT, time.monotonic()
        elif get_error_code(content) == "MEMORY_FULL":
            if time.monotonic() - last_write_time > FULL_DURATION_S:
                log(content)
                return row_count
            time.sleep(0.2)
    if not IS_CONTROL:
        raise SetupError(f"the nodes are not full at {row_count=}")
    return row_count


def find_violations():
    with Cluster(options=[f"--memory-limit-mib={MEMORY_LIMIT_MIB}"]) as cluster:
        config = {"size": DIMENSION, "distance": "Cosine"}
        cluster.create_collection(
            "passages", vectors=config, target_shard_item_count=TARGET_ROW_COUNT
        )
        row_count = load_rows()
        log(f"adding three nodes at {row_count=}")
        for node in 3, 4, 5:
            cluster.nodes.append(node)
            cluster.start_node(node)
        cluster.wait_until_ready(cluster.nodes)
        layout_path = "/raftvec/collections/passages/layouts"
        get_layout = lambda: cluster.call(3, "GET", layout_path)["tenants"][0]
        is_relieved = lambda: (
            len(get_layout()["shard_indexes"]) > 1 and upsert_batch(row_count)[0] == 200
        )
        if poll_until(lambda: time.sleep(1) or is_relieved(), SPLIT_TIMEOUT_S):
            log(get_layout())
            return []
        used_mib = [get_memory_mib(cluster, node) for node in cluster.nodes]
        shard_count = len(cluster.get_status(3)["collections"][0]["shards"])
        # Small changes of the usage admit single batches.
        for first_id in range(row_count, row_count + 20 * BATCH_ROW_COUNT, BATCH_ROW_COUNT):
            status, content = upsert_batch(first_id)
        return [
            f"{SPLIT_TIMEOUT_S} s after three nodes were added: {get_layout()}, {shard_count=}, "
            f"{used_mib=}, upsert: {status} {get_error_code(content)}"
        ]


run_script(find_violations)
