"""One snapshot file of one of three replicas has sectors that fail reads and writeback. New files are healthy.

The repair reuses that inode in every attempt. `--control` fails only its reads. Needs cc.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

from cluster_harness import (
    IS_CONTROL,
    LOCAL_ROUTING,
    Cluster,
    get_option,
    poll_until,
    run_main,
    wait_until,
)

NODES, ITEM_COUNT = [0, 1, 2], 500
TIMEOUT_S = get_option("timeout-s", 45)


class FaultyCluster(Cluster):
    environment = {}

    def create_process(self, node, command, log):
        return subprocess.Popen(command, stdout=log, stderr=log, env=os.environ | self.environment)


def run_scenario():
    with FaultyCluster(options=["--purge-interval-s=1"]) as cluster:
        library = cluster.root / "failing_inode.so"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("failing_inode.c")],
            check=True,
        )
        cluster.initialize_cluster(NODES)
        cluster.create_collection(0, "items", 3)
        points = [
            {"id": i, "vector": [i, 1], "payload": {"text": os.urandom(500).hex()}}
            for i in range(ITEM_COUNT)
        ]
        cluster.call(0, "PUT", "/collections/items/points", {"points": points})
        cluster.check_upsert(0, "items", [ITEM_COUNT])
        cluster.call(0, "POST", "/collections/items/points/delete", {"points": [ITEM_COUNT]})
        wait_until(
            lambda: all("erased the removed entries" in cluster.read_log(node) for node in NODES),
            100,
            "a purge",
        )
        time.sleep(2)
        cluster.kill_node(2, signal.SIGTERM)
        path = max(
            (cluster.root / "n2/snapshots/group-1").glob("*.data"),
            key=lambda path: path.stat().st_size,
        )
        with open(path, "r+b") as file:  # The open descriptor prevents reuse of the inode number.
            file.write(b"\xff" * 64)  # Reads through mmap must fail too.
            file.flush()
            descriptor = os.open(path, os.O_PATH)
        cluster.environment = {
            "LD_PRELOAD": str(library),
            "FAILING_INODE": str(os.fstat(descriptor).st_ino),
        }
        cluster.environment |= {} if IS_CONTROL else {"FAIL_FSYNC": "1"}
        cluster.start_node(2)
        start_time = time.monotonic()
        point_ids = poll_until(lambda: cluster.read_point_ids(2, "items", LOCAL_ROUTING), TIMEOUT_S)
        print(
            f"after {time.monotonic() - start_time:.1f} s:",
            *cluster.read_log(2).splitlines()[-4:],
            sep="\n",
        )
        return (
            []
            if point_ids == set(range(ITEM_COUNT))
            else [f"n2 does not serve after {TIMEOUT_S} s"]
        )


run_main(run_scenario)
