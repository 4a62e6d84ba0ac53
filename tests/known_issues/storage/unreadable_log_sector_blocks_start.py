"""An unreadable sector in a log file stops a node from starting, although its peers could repair it.

The control overwrites the same sectors with zeros instead. Needs root, loop devices and debugfs.
"""

from storage_cluster import IS_CONTROL, MIB, Cluster, poll_until, print_event, run_main


def main():
    with Cluster(disk_mib=360) as cluster:
        cluster.create_collection("passages")
        cluster.call(
            "PUT", "/collections/passages/points", {"points": [{"id": 1, "vector": [1, 2, 3, 4]}]}
        )
        cluster.kill_node(2)
        path = cluster.list_log_files(2)[0]
        if IS_CONTROL:
            path.write_bytes(bytes(2 * MIB))
        else:
            cluster.make_file_unreadable(2, path)
            print_event(f"reading {path.name} returns EIO")
        failures = []
        for start_count in (1, 2, 3):
            cluster.start_node(2)
            process = cluster.processes[2]
            assert poll_until(lambda: process.poll() is not None or cluster.is_ready(), 30), (
                "no exit, and not ready"
            )
            if process.poll() is None:
                break
            last_line = cluster.read_output(2).strip().splitlines()[-1]
            failures.append(f"start {start_count} exited with {process.returncode}: {last_line}")
        return failures


run_main(main, needs_mounts=True)
