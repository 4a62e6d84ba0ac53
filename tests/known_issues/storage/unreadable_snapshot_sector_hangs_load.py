"""An unreadable sector in a snapshot file makes the load spin in mlock forever, so the file is never repaired.

The control has the same damage, but its nodes may not lock memory, and so read the file instead of
mapping it. Needs root, loop devices and debugfs.
"""

import ctypes
import resource
from pathlib import Path

from storage_cluster import IS_CONTROL, Cluster, poll_until, print_event, run_main, wait_until

PR_CAPBSET_DROP, CAP_IPC_LOCK = 24, 14


def forbid_memory_locks(_node):
    resource.setrlimit(resource.RLIMIT_MEMLOCK, (0, 0))
    ctypes.CDLL(None).prctl(PR_CAPBSET_DROP, CAP_IPC_LOCK, 0, 0, 0)


def main():
    with Cluster(
        disk_mib=360, prepare_process=forbid_memory_locks if IS_CONTROL else None
    ) as cluster:
        cluster.create_collection("passages")
        points = [
            {"id": i, "vector": [1, 2, 3, i], "payload": {"text": "x" * 100}} for i in range(8_000)
        ]
        cluster.call("PUT", "/collections/passages/points", {"points": points})
        snapshot_directory = cluster.get_data_directory(2) / "snapshots" / "group-1"
        wait_until(lambda: list(snapshot_directory.glob("*.manifest")), 40, "a manifest exists")
        cluster.kill_node(2)
        path = next(
            path
            for path in snapshot_directory.glob("*.data")
            if path.read_bytes().startswith(b"RVECITEM")
        )
        cluster.make_file_unreadable(2, path)
        print_event(f"reading {path.name} returns EIO")
        failures = []
        for start_count in (1, 2):
            cluster.start_node(2)
            if poll_until(cluster.is_ready, 25):
                print_event(
                    [line for line in cluster.read_output(2).splitlines() if "quarantined" in line][
                        :1
                    ]
                )
                break
            process = cluster.processes[2]
            kernel_time_s = int(Path(f"/proc/{process.pid}/stat").read_text().split()[14]) / 100
            rows = [
                " ".join(row.split())
                for row in cluster.format_status().splitlines()
                if "loading" in row
            ]
            failures.append(
                f"25 s after start {start_count}, n2 has spent {kernel_time_s} s in the kernel: {rows}"
            )
            process.terminate()
            if not poll_until(lambda: process.poll() is not None, 15):
                failures.append("n2 has not exited 15 s after SIGTERM")
            cluster.kill_node(2)
        return failures


run_main(main, needs_mounts=True)
