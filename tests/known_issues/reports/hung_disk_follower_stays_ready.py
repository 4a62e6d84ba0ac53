"""A follower whose disk hangs keeps passing /readyz?full=true, so a rolling restart stops the writes.

Usage: python hung_disk_follower_stays_ready.py BINARY FIRST_PORT [--control]

Needs root, mkfs.ext4, a loop device and fsfreeze. The volume of n1 is frozen for 30 s under five
upserts a second. If every node then passes /readyz?full=true, n2 gets SIGTERM, as in a rolling
restart. The control does not freeze the volume.
"""

import contextlib
import subprocess
import tempfile
import time
from pathlib import Path

from local_cluster import IS_CONTROL, LOCAL, NODES, Cluster, run_test

POINTS_PATH = "/collections/passages/points"
LABEL = 'collection="passages"'


def run_command(*arguments):
    subprocess.run(list(map(str, arguments)), check=True, capture_output=True)


def upsert_item(cluster, item_id):
    return cluster.send(
        0, "PUT", POINTS_PATH, {"points": [{"id": item_id, "vector": [1, item_id]}]}
    )[0]


def check_rolling_restart(cluster):
    for item_id in range(150):
        upsert_item(cluster, item_id)
        time.sleep(0.2)
    ready_statuses = [cluster.send(node, "GET", "/readyz?full=true")[0] for node in NODES]
    read_status = cluster.send(1, "POST", f"{POINTS_PATH}/count", {}, LOCAL)[0]
    for name in ("applied_index", "serving", "stalled"):
        print(name, [cluster.get_metric(node, f"raftvec_replica_{name}", LABEL) for node in NODES])
    print(f"/readyz?full=true: {ready_statuses}; local count on n1: status={read_status}")
    if ready_statuses != [200] * 3:
        return []
    cluster.processes[2].terminate()
    cluster.processes[2].wait(60)
    write_statuses = [upsert_item(cluster, item_id) for item_id in range(150, 153)]
    failures = (
        []
        if read_status == 200
        else [f"n1 is fully ready, but a local read gets status={read_status}"]
    )
    if write_statuses != [200] * 3:
        failures.append(
            f"all nodes were fully ready, but after SIGTERM to n2 upserts get {write_statuses}"
        )
    return failures


def find_failures():
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        image, mount_point = directory / "disk.img", directory / "volume"
        mount_point.mkdir()
        run_command("truncate", "-s", "400M", image)
        run_command("mkfs.ext4", "-q", image)
        run_command("mount", "-o", "loop", image, mount_point)
        stack.callback(run_command, "umount", mount_point)
        stack.callback(time.sleep, 1)  # The memory-holder process exits after the node.
        cluster = Cluster()
        cluster.data_directories[1] = mount_point
        stack.enter_context(cluster)
        cluster.create_collection("passages", 2)
        time.sleep(2)
        if not IS_CONTROL:
            run_command("fsfreeze", "--freeze", mount_point)
            stack.callback(run_command, "fsfreeze", "--unfreeze", mount_point)
        return check_rolling_restart(cluster)


run_test(find_failures)
