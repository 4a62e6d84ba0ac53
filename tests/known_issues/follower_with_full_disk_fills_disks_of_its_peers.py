"""A follower with a full disk fills the disks of both healthy replicas, and the shard refuses writes.

Each disk holds eight times the snapshot; docs/guides/sizing.md asks for two. Items are only replaced.
A follower returns after the log was trimmed, and the snapshot does not fit on its disk. With --control,
that follower stays down.
"""

import time

from harness.recovery_support import (
    RowEncoder,
    SmallDiskCluster,
    Writer,
    enter_mount_namespace,
    find_leader,
    get_directory_mib,
    get_metrics,
    load_rows,
    log,
)
from harness.script import IS_CONTROL, run_script

ROW_COUNT, DIMENSION, ROWS_PER_S, DISK_MIB, DURATION_S = 30_000, 768, 3000, 800, 80
DOWNTIME_S, FREE_MIB = 20, 30


def find_violations():
    encoder = RowEncoder(DIMENSION)
    with SmallDiskCluster(DISK_MIB) as cluster:
        cluster.create_collection("items", vectors={"size": DIMENSION, "distance": "Cosine"})
        load_rows(0, "items", encoder, range(ROW_COUNT))
        leader = find_leader(cluster)
        full_node = (leader + 1) % 3
        peers = [node for node in cluster.nodes if node != full_node]
        with Writer(leader, "items", encoder, ROW_COUNT, ROWS_PER_S) as writer:
            time.sleep(3)
            cluster.kill_node(full_node)
            time.sleep(DOWNTIME_S)
            cluster.fill_disk(full_node, FREE_MIB)
            if not IS_CONTROL:
                cluster.start_node(full_node)
            fault_time, max_used_mib = time.monotonic(), 0
            while time.monotonic() < fault_time + DURATION_S:
                start_time = time.monotonic()
                time.sleep(4)
                used_mib = [DISK_MIB - cluster.get_free_mib(node) for node in peers]
                max_used_mib = max(max_used_mib, *used_mib)
                log_mib = [
                    get_directory_mib(cluster.get_data_directory(node) / "log") for node in peers
                ]
                phase = get_metrics(cluster, full_node)["phase"]
                log(
                    f"{used_mib=}, {log_mib=}, {phase=}, writes={writer.summarize_since(start_time)}"
                )
            errors = writer.summarize_since(fault_time)[2]
        log(f"{max_used_mib=}, {errors=}")
        if "DISK_FULL" in errors:
            return [f"one full follower made the shard refuse writes: {errors=}, {max_used_mib=}"]
        return []


enter_mount_namespace()
run_script(find_violations)
