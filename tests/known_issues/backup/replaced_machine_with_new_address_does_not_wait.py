"""A replaced machine at a new address takes its name back from a replacement that pauses for 8 s.

Promise: docs/rejoin.md: it does so only after the replacement has not answered for 30 s.
Trigger: the replacement has the old machine's former address.
Cause: the catalog records only addresses, so this looks like an address change (journal 1099).
`--control` gives the replacement a new address too.
"""

import shutil
import subprocess
import time

from operator_cluster import IS_CONTROL, Cluster, run_check

PAUSE_S = 8


def start_machine(cluster: Cluster, port_index: int, machine: int) -> None:
    """Starts node n1 on the ports of `port_index`, with the directories of `machine`."""
    command = [cluster.binary, "serve", "--name=n1", "--rack=r1"]
    command += [f"--data-dir={cluster.root}/n{machine}"]
    command += [f"--runtime-dir={cluster.root}/run{machine}"]
    for offset, name in enumerate(("http", "grpc", "peer")):
        command += [f"--{name}-addr=127.0.0.1:{cluster.ports[port_index] + offset}"]
    command += [f"--join=127.0.0.1:{cluster.ports[node] + 2}" for node in cluster.join_nodes]
    with open(cluster.root / f"n{port_index}.log", "ab") as log:
        cluster.processes[port_index] = subprocess.Popen(command, stdout=log, stderr=log)


def find_problems() -> list[str]:
    with Cluster() as cluster:
        spec = {"vectors": {"size": 2, "distance": "Dot"}, "shard_number": 2}
        cluster.call("PUT", "/collections/c?timeout=30", spec)
        cluster.kill_node(1)
        shutil.rmtree(cluster.root / "run1")
        replacement = 5 if IS_CONTROL else 1
        start_machine(cluster, replacement, machine=5)
        cluster.wait_ready([0, 2, replacement])
        time.sleep(3)
        cluster.pause_node(replacement)
        start_machine(cluster, 6, machine=1)
        time.sleep(PAUSE_S)
        cluster.resume_node(replacement)
        time.sleep(PAUSE_S)
        exit_status = cluster.processes[replacement].poll()
        return [] if exit_status is None else [f"the replacement exited with {exit_status=}"]


run_check(find_problems)
