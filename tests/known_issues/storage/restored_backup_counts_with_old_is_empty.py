"""Right after the restore of a 0.2.0 backup at cluster version 3, a count by `is_empty` matches `[null]`.

--control waits 3 s after each restore.
"""

import os
import time

import storage_cluster
from storage_cluster import (
    BINARY,
    FIRST_PORT,
    IS_CONTROL,
    Cluster,
    run_command,
    run_main,
    wait_until,
)

ITEM_COUNT, URL_OPTION = 40, f"--url=http://127.0.0.1:{FIRST_PORT}"


def main():
    storage_cluster.BINARY = os.environ["RAFTVEC_VERSION_2_BINARY"]
    with Cluster(1) as cluster:
        cluster.create_collection("items", shard_number=2)
        points = [
            {"id": i, "vector": [1, 2, 3, 4], "payload": {"tags": [None]}}
            for i in range(ITEM_COUNT)
        ]
        cluster.call("PUT", "/collections/items/points", {"points": points})
        run_command(storage_cluster.BINARY, "backup", "items", cluster.root / "backup", URL_OPTION)
        storage_cluster.BINARY = BINARY
        cluster.restart_node(0)
        wait_until(lambda: ", version 3," in cluster.format_status(), 60, "cluster version 3")
        failures = []
        for name in (f"restored{index}" for index in range(5)):
            run_command(
                BINARY, "restore", cluster.root / "backup", f"--collection={name}", URL_OPTION
            )
            time.sleep(3 * IS_CONTROL)
            body = {"filter": {"must": [{"is_empty": {"key": "tags"}}]}}
            if match_count := cluster.call("POST", f"/collections/{name}/points/count", body)[
                "count"
            ]:
                failures.append(
                    f"{name}: counted {match_count} of {ITEM_COUNT} items with tags=[null]; expected 0"
                )
        return failures


run_main(main)
