"""With less free space than live log entries, overwrites of 1 MB fill the disk with garbage in the rewrite queue.

No fault is injected: a constant filler file sets the disk size. The control has more free space.
Needs root and loop devices.
"""

import shutil
import time

from storage_cluster import (
    IS_CONTROL,
    MIB,
    Cluster,
    get_option,
    poll_until,
    print_event,
    run_main,
    wait_until,
)

IDLE_COLLECTIONS = [f"idle{index}" for index in range(get_option("idle-count", 14))]
FREE_MIB = get_option("free-mib", 700 if IS_CONTROL else 200)


def send_upsert(cluster, collection, ids, text):
    points = [{"id": i, "vector": [1, 2, 3, i], "payload": {"text": text}} for i in ids]
    return cluster.send(0, "PUT", f"/collections/{collection}/points", {"points": points})


def wait_for_snapshots(cluster, snapshot_count):
    directories = [
        cluster.get_data_directory(0) / "snapshots" / f"group-{i + 1}"
        for i in range(len(IDLE_COLLECTIONS))
    ]
    wait_until(
        lambda: all(len(list(d.glob("*.manifest"))) >= snapshot_count for d in directories),
        90,
        "snapshot_count",
    )


def format_space(cluster):
    try:
        sizes = {
            name: sum(p.stat().st_size for p in cluster.list_log_files(0, f"*.{name}")) // MIB
            for name in ("raftlog", "rewrite")
        }
    except FileNotFoundError:
        return format_space(cluster)
    return f"free MiB: {shutil.disk_usage(cluster.get_volume(0)).free // MIB}; log MiB: {sizes}"


def main():
    with Cluster(1, disk_mib=1500 if IS_CONTROL else 1000) as cluster:
        for name in [*IDLE_COLLECTIONS, "busy", "unused"]:
            cluster.create_collection(name)
        for snapshot_count, (ids, text) in enumerate(
            [(range(8_000), "small"), (range(8_000, 10_000), "x" * 10_000)], 1
        ):
            for name in IDLE_COLLECTIONS:
                assert send_upsert(cluster, name, ids, text)[0] == 200, (
                    f"the upsert to {name} failed"
                )
            wait_for_snapshots(cluster, snapshot_count)
        cluster.fill_volume(0, FREE_MIB * MIB)
        acknowledged_count = 0
        for request_index in range(get_option("request-count", 900)):
            if request_index % 50 == 0:
                print_event(
                    f"{acknowledged_count} of {request_index} acknowledged; {format_space(cluster)}"
                )
            if request_index == 200:
                # Further snapshots trim these collections' entries, which are now in the rewrite queue.
                for _ in range(3):
                    for name in IDLE_COLLECTIONS[:3]:
                        send_upsert(cluster, name, range(8_000), "small")
                    time.sleep(12)
            acknowledged_count += send_upsert(cluster, "busy", range(10), "y" * 100_000)[0] == 200
            if request_index - acknowledged_count > 100:
                break
            time.sleep(0.08)
        is_writable = lambda: send_upsert(cluster, "busy", [0], "z")[0] == 200
        if poll_until(is_writable, 30, 1):
            return []
        failures = [
            f"no upsert succeeds 30 s after the load; {format_space(cluster)}; {send_upsert(cluster, 'busy', [0], 'z')}"
        ]
        cluster.restart_node(0)
        failures.append(
            f"after a restart: is_writable={poll_until(is_writable, 25, 1)}; {format_space(cluster)}"
        )
        statuses = [
            time.sleep(0.1) or send_upsert(cluster, "busy", range(10), "y" * 100_000)[0]
            for _ in range(100)
        ]
        failures.append(
            f"then {statuses.count(200)} of 100 overwrites were acknowledged; {format_space(cluster)}"
        )
        status = cluster.send(0, "DELETE", "/collections/unused")[0]
        failures.append(
            f"after a deletion (status {status}): is_purged={cluster.wait_for_purge(15)}; {format_space(cluster)}"
        )
        return (
            failures
            + [line for line in cluster.read_output(0).splitlines() if "cannot purge log" in line][
                -1:
            ]
        )


run_main(main, needs_mounts=True)
