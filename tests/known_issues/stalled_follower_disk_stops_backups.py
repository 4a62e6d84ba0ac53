"""One follower whose disk hangs stops the continuous backup and `raftvec backup`, with no error.

The two other nodes are healthy and acknowledge every write. The fsync calls of the node that the backup
copies from take 300 s. With --control, that node is killed instead.
"""

import json
import threading
import time

from harness.backup_support import S3Server
from harness.recovery_support import SlowDiskCluster, log
from harness.script import IS_CONTROL, run_script, wait_until

LOCATION, DURATION_S = "s3://backups/items", 70


def write_items(cluster, node, stop, statuses):
    while not stop.wait(0.2):
        body = {"points": [{"id": len(statuses), "vector": [1, 1]}]}
        statuses.append(cluster.send(node, "PUT", "/collections/items/points", body)[0])


def find_violations():
    with S3Server() as s3, SlowDiskCluster() as cluster:
        cluster.create_collection("items")
        status = cluster.get_status(0)
        names = {entry["node"]["id"]: entry["node"]["name"] for entry in status["nodes"]}
        source = int(names[status["collections"][0]["shards"][0]["node_ids"][-1]][1:])
        healthy = (source + 1) % 3
        stop, statuses = threading.Event(), []
        threading.Thread(
            target=write_items, args=(cluster, healthy, stop, statuses), daemon=True
        ).start()
        cluster.check_command(
            healthy, "continuous-backup", "start", "items", LOCATION, "--interval-s=1"
        )
        wait_until(lambda: len(s3.list_backup_ids("items")) > 3, description="four points")
        if IS_CONTROL:
            cluster.kill_node(source)
        else:
            cluster.limit_disk(source, sync_delay_ms=300_000)
        time.sleep(3)
        point_count = len(s3.list_backup_ids("items"))
        start_time = time.monotonic()
        manual_result = cluster.run_command(
            healthy, "backup", "items", cluster.root / "b", timeout_s=DURATION_S
        )
        time.sleep(max(0, start_time + DURATION_S - time.monotonic()))
        added_count = len(s3.list_backup_ids("items")) - point_count
        stop.set()
        log(
            f"{source=}, {added_count=}, {manual_result=}, acknowledged={statuses.count(200)}/{len(statuses)}"
        )
        log(json.dumps(cluster.get_status(healthy)["backups"]))
        violations = []
        if added_count == 0:
            violations.append(f"no recovery point was added in {DURATION_S} s")
        if manual_result[0] != 0:
            violations.append(
                f"`raftvec backup` did not succeed in {DURATION_S} s: {manual_result}"
            )
        return violations


run_script(find_violations)
