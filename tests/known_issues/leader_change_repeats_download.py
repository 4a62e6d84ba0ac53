"""A change of the leader makes a returning replica download a second snapshot.

An empty follower returns under writes. When it has 60% of the snapshot, the leader is restarted with SIGTERM.
With --control, it is not.
"""

import shutil
import signal
import time

from harness.cluster import Cluster
from harness.recovery_support import (
    MIB,
    RowEncoder,
    Writer,
    find_leader,
    get_metrics,
    load_rows_in_parallel,
    log,
)
from harness.script import IS_CONTROL, run_script, wait_until

ROW_COUNT, DIMENSION, ROWS_PER_S, TRANSFER_MBIT_S, MAX_FACTOR = 80_000, 768, 1500, 100, 1.3


def find_violations():
    encoder = RowEncoder(DIMENSION)
    with Cluster(options=[f"--max-transfer-mbit-s={TRANSFER_MBIT_S}"]) as cluster:
        cluster.create_collection("items", vectors={"size": DIMENSION, "distance": "Cosine"})
        load_rows_in_parallel(cluster, "items", encoder, ROW_COUNT)
        leader = find_leader(cluster)
        returning_node, router = (leader + 1) % 3, (leader + 2) % 3
        get_metric = lambda name: get_metrics(cluster, returning_node)[name]
        with Writer(router, "items", encoder, ROW_COUNT, ROWS_PER_S):
            cluster.cut_power([returning_node])
            shutil.rmtree(cluster.get_data_directory(returning_node))
            time.sleep(3)
            start_time = time.monotonic()
            cluster.start_node(returning_node)
            wait_until(
                lambda: get_metric("transferred_bytes") > 0, description="the start of the download"
            )
            snapshot_mib = round(get_metric("recovery_total_bytes") / MIB)
            wait_until(
                lambda: get_metric("transferred_bytes") > 0.6 * snapshot_mib * MIB,
                description="60%",
            )
            if not IS_CONTROL:
                cluster.kill_node(leader, signal.SIGTERM)
                cluster.start_node(leader)
            wait_until(lambda: get_metric("serving"), 150, "serving")
            time_to_serve_s, transferred_mib = (
                round(time.monotonic() - start_time),
                round(get_metric("transferred_bytes") / MIB),
            )
        log(f"{time_to_serve_s=}, {snapshot_mib=}, {transferred_mib=}")
        if transferred_mib > MAX_FACTOR * snapshot_mib:
            return [f"the replica fetched {transferred_mib=} for {snapshot_mib=}"]
        return []


run_script(find_violations)
