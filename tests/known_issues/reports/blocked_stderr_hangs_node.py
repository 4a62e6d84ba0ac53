"""A node whose standard error is a full pipe stops answering, but neither exits nor ends on SIGTERM.

Usage: python blocked_stderr_hangs_node.py BINARY FIRST_PORT [--control]

The reader of the pipe of n0 stops, and the pipe is full. Only upserts follow. In the control the
reader continues. The node may drop log lines or exit.
"""

import os
import subprocess
import threading
import time

from local_cluster import IS_CONTROL, Cluster, generate_vectors, run_test


def drain_pipe(descriptor, stop_event):
    os.set_blocking(descriptor, False)
    while not stop_event.wait(0.01):
        try:
            os.read(descriptor, 1 << 16)
        except BlockingIOError:
            pass


def fill_pipe(descriptor):
    # A second open file description keeps O_NONBLOCK away from the node's descriptor.
    nonblocking_descriptor = os.open(f"/proc/self/fd/{descriptor}", os.O_WRONLY | os.O_NONBLOCK)
    try:
        for _ in range(1 << 21):
            os.write(nonblocking_descriptor, b"\n")
    except BlockingIOError:
        pass


def find_failures():
    read_descriptor, write_descriptor = os.pipe()
    stop_event = threading.Event()
    reader = threading.Thread(target=drain_pipe, args=(read_descriptor, stop_event), daemon=True)
    reader.start()
    cluster = Cluster(options=["--recovery-budget-ms=100"])
    cluster.stderr_descriptors[0] = write_descriptor
    with cluster:
        shard_count = 2 * len(os.sched_getaffinity(0))
        cluster.create_collection("passages", 64, shard_number=shard_count)
        if not IS_CONTROL:
            stop_event.set()
            reader.join()
            fill_pipe(write_descriptor)
        failures, failed_write_count, start_time = [], 0, time.monotonic()
        for first_id in range(0, 200_000, 500):
            vectors = generate_vectors(500, 64, first_id).round(3).tolist()
            points = [{"id": first_id + i, "vector": vector} for i, vector in enumerate(vectors)]
            failed_write_count += (
                cluster.send(1, "PUT", "/collections/passages/points", {"points": points})[0] != 200
            )
            if cluster.processes[0].poll() is not None:
                return []
            if cluster.send(0, "GET", "/livez", timeout_s=10)[0] != 200:
                failures.append(
                    f"n0 does not answer /livez within 10 s, after {first_id + 500} upserted items"
                )
                break
            if time.monotonic() - start_time > 60:
                break
        print(f"upserts through n1 that failed: {failed_write_count}")
        cluster.processes[0].terminate()
        try:
            cluster.processes[0].wait(20)
        except subprocess.TimeoutExpired:
            failures.append("n0 still runs 20 s after SIGTERM")
        return failures


run_test(find_failures)
