"""A shard whose payloads exceed the memory is never repaired, and its backup cannot be restored.

The nodes run with --payloads-on-disk and use a fraction of their memory, but both estimates count the payloads
as resident. With --control, the payloads would fit into the memory.
"""

import time

from harness.bulk import get_memory_mib, log, upsert_rows
from harness.cluster import Cluster, get_node_number
from harness.script import IS_CONTROL, SetupError, poll_until, run_script

MEMORY_LIMIT_MIB, DIMENSION, PAYLOAD_BYTES, BATCH_ROW_COUNT = 400, 16, 8000, 250
ROW_COUNT, REPLACE_DELAY_S, REPAIR_TIMEOUT_S = 8_000 if IS_CONTROL else 40_000, 5, 45
DEAD_NODE, EMPTY_NODE = 2, 5


def list_voters(cluster):
    status = cluster.get_status(0)
    numbers = {node["node"]["id"]: get_node_number(node) for node in status["nodes"]}
    return [numbers[id] for id in status["collections"][0]["shards"][0]["node_ids"]]


def find_violations():
    options = [
        f"--memory-limit-mib={MEMORY_LIMIT_MIB}",
        f"--replace-delay-s={REPLACE_DELAY_S}",
        "--payloads-on-disk",
    ]
    violations = []
    with Cluster(options=options) as cluster:
        cluster.create_collection("passages", vectors={"size": DIMENSION, "distance": "Cosine"})
        for first_id in range(0, ROW_COUNT, BATCH_ROW_COUNT):
            ids = range(first_id, first_id + BATCH_ROW_COUNT)
            if not poll_until(
                lambda: upsert_rows(0, "passages", ids, DIMENSION, PAYLOAD_BYTES)[0] == 200, 30
            ):
                raise SetupError(f"the upsert of {first_id=} is refused")
        cluster.check_command(0, "backup", "passages", cluster.root / "backup")
        time.sleep(10)
        log(f"used_mib={[get_memory_mib(cluster, node) for node in cluster.nodes]}")
        cluster.kill_node(DEAD_NODE)
        cluster.start_node(EMPTY_NODE)
        if not poll_until(
            lambda: time.sleep(1) or DEAD_NODE not in list_voters(cluster), REPAIR_TIMEOUT_S
        ):
            waits = [
                line.split("waiting")[-1]
                for line in cluster.format_status(0).splitlines()
                if "waiting" in line
            ]
            violations.append(
                f"n{DEAD_NODE} is not replaced by the empty n{EMPTY_NODE} of its rack: waiting{waits}"
            )
        cluster.call(0, "DELETE", "/collections/passages?timeout=30")
        time.sleep(10)
        log(
            f"before the restore: used_mib={[get_memory_mib(cluster, node) for node in cluster.processes]}"
        )
        exit_status, output = cluster.run_command(0, "restore", cluster.root / "backup")
        if exit_status != 0 and "MEMORY_FULL" not in output:
            raise SetupError(f"restore: {exit_status=}: {output}")
        if exit_status != 0:
            violations.append(f"the empty cluster cannot restore its own backup: {output}")
    return violations


run_script(find_violations)
