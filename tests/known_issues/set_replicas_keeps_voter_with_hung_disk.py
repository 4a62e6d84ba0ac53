"""Lowering the replication factor removes a healthy voter and keeps one whose disk hangs, which stops the shard.

The fsync calls of n2 take 300 s, and all shards accept writes. With --control, n2 is killed instead.
"""

import time

from harness.recovery_support import SlowDiskCluster, log
from harness.script import IS_CONTROL, run_script, wait_until

NAMES = ["first", "second"]


def is_writable(cluster):
    body = {"points": [{"id": point_id, "vector": [1, 1]} for point_id in range(100)]}
    return all(
        cluster.send(0, "PUT", f"/collections/{name}/points", body)[0] == 200 for name in NAMES
    )


def set_replication_factor(cluster, factor):
    for name in NAMES:
        log(
            cluster.run_command(
                0, "cluster", "set-replicas", name, f"--replication-factor={factor}"
            )
        )
    time.sleep(15)
    result = is_writable(cluster)
    outages = cluster.get_status(0)["outages"]
    log(f"{factor=}, is_writable={result}, {outages=}")
    return result


def find_violations():
    with SlowDiskCluster() as cluster:
        for name in NAMES:
            cluster.create_collection(name, shard_number=6)
        if IS_CONTROL:
            cluster.kill_node(2)
        else:
            cluster.limit_disk(2, sync_delay_ms=300_000)
        for _ in range(3):
            wait_until(lambda: is_writable(cluster), description="writes succeed without n2")
            time.sleep(4)
        if set_replication_factor(cluster, 2):
            return []
        violations = ["shards with two healthy replicas refuse writes after set-replicas 2"]
        if not set_replication_factor(cluster, 3):
            violations.append("set-replicas 3 does not end the outage")
        return violations


run_script(find_violations)
