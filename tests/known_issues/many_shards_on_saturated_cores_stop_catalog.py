"""Creating 1,000 shards on nodes whose only core other processes saturate costs the catalog its leader.

Each node shares one core with BUSY_PROCESS_COUNT loops. `--control` creates 10 shards.
"""

import contextlib
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_script

SHARD_COUNT = 10 if IS_CONTROL else 1_000
BUSY_PROCESS_COUNT = 3
DURATION_S = 60
CORES = sorted(os.sched_getaffinity(0))


def create_launcher(node):
    return ["taskset", "-c", str(CORES[node % len(CORES)])]


class PinnedCluster(Cluster):
    def start_process(self, node, arguments, _launcher):
        super().start_process(node, arguments, create_launcher(node))


def find_violations():
    with (
        ThreadPoolExecutor() as executor,
        PinnedCluster() as cluster,
        contextlib.ExitStack() as stack,
    ):
        for node in cluster.nodes * BUSY_PROCESS_COUNT:
            command = [*create_launcher(node), sys.executable, "-c", "while True: pass"]
            stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        body = {"vectors": {"size": 2, "distance": "Dot"}, "shard_number": SHARD_COUNT}
        executor.submit(cluster.send, 0, "PUT", f"/collections/items?timeout={DURATION_S}", body)
        deadline = time.monotonic() + DURATION_S
        while time.monotonic() < deadline:
            # Only the catalog's leader can confirm that a collection does not exist.
            status, content = cluster.send(1, "GET", "/collections/absent/exists?timeout=10")
            if status != 200:
                return [f"a read of the catalog got {status=}: {content}"]
            time.sleep(1)
        return []


run_script(find_violations)
