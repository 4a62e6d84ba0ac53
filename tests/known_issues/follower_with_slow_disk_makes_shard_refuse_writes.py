"""A follower with a slow disk fills its memory with unsaved vectors, so the shard refuses writes.

Items are only replaced, and the vectors may stay on disk. The follower's disk takes 9 MB/s, and the log
6 MB/s. With --control, the follower is killed instead.
"""

import time

from harness.recovery_support import (
    MIB,
    RowEncoder,
    SlowDiskCluster,
    Writer,
    find_leader,
    get_metrics,
    load_rows,
    log,
)
from harness.script import IS_CONTROL, run_script

ROW_COUNT, DIMENSION, ROWS_PER_S, DISK_BYTES_PER_S = 100_000, 768, 2000, 9e6
MEMORY_LIMIT_MIB, DURATION_S = 600, 100


def find_violations():
    encoder = RowEncoder(DIMENSION)
    with SlowDiskCluster(options=[f"--memory-limit-mib={MEMORY_LIMIT_MIB}"]) as cluster:
        vectors = {"size": DIMENSION, "distance": "Cosine", "on_disk": True}
        cluster.create_collection("items", vectors=vectors)
        load_rows(0, "items", encoder, range(ROW_COUNT))
        leader = find_leader(cluster)
        follower = (leader + 1) % 3
        with Writer(leader, "items", encoder, ROW_COUNT, ROWS_PER_S, batch_row_count=20) as writer:
            time.sleep(5)
            if IS_CONTROL:
                cluster.kill_node(follower)
            else:
                cluster.limit_disk(follower, DISK_BYTES_PER_S)
            fault_time = time.monotonic()
            while time.monotonic() < fault_time + DURATION_S:
                start_time = time.monotonic()
                time.sleep(5)
                used_mib = [
                    round(get_metrics(cluster, node)["memory_used_bytes"] / MIB)
                    for node in cluster.nodes
                ]
                log(f"{follower=}, {used_mib=}, writes={writer.summarize_since(start_time)}")
            rows_per_s, _, errors = writer.summarize_since(fault_time)
        if errors:
            return [
                f"one slow follower made the shard refuse writes: {errors=}, {rows_per_s=} of {ROWS_PER_S}"
            ]
        return []


run_script(find_violations)
