"""Restores that do not fit fill the nodes' disks to 0 bytes, and the catalog then refuses their deletion.

Three nodes with 90 MiB free serve a small collection. A backup of 105 MiB is restored under up to three
names, as a script that restores several collections does. With --control, the disks have 1,000 MiB free.
"""

import signal
import time

import numpy as np

from harness.cluster import Cluster
from harness.recovery_support import SmallDiskCluster, enter_mount_namespace, log
from harness.script import IS_CONTROL, run_script

ROW_COUNT, DIMENSION, DISK_MIB = 33_000, 768, 1100
FREE_MIB = 1000 if IS_CONTROL else 90
NAMES = ["copy0", "copy1"] if IS_CONTROL else ["copy0", "copy1", "copy2"]


def create_backup(root):
    with Cluster() as cluster:
        vectors = {"size": DIMENSION, "distance": "Cosine"}
        cluster.create_collection("items", vectors=vectors, replication_factor=1)
        np.save(cluster.root / "vectors.npy", np.random.rand(ROW_COUNT, DIMENSION).astype("f2"))
        cluster.check_command(0, "import", "items", cluster.root / "vectors.npy", "--first-id=0")
        log(cluster.check_command(0, "backup", "items", root / "backup"))


def list_failures(cluster, names):
    """Return the errors of an upsert and a delete in the live collection, and of deleting `names`."""
    requests = [("DELETE", f"/collections/{name}?timeout=5", None) for name in names]
    requests += [("PUT", "/collections/live/points", {"points": [{"id": 1, "vector": [1, 1]}]})]
    requests += [("POST", "/collections/live/points/delete", {"points": [2]})]
    failures = []
    for method, path, body in requests:
        status, content = cluster.send(0, method, path, body)
        if status != 200:
            failures.append(f"{method} {path}: {status} {content!s:.160}")
        time.sleep(1)
    log(f"free_mib={[cluster.get_free_mib(node) for node in cluster.nodes]}, {failures=}")
    return failures


def find_violations():
    cluster = SmallDiskCluster(DISK_MIB)
    create_backup(cluster.root)
    with cluster:
        cluster.create_collection("live")
        cluster.upsert_points("live", range(10))
        for node in cluster.nodes:
            cluster.fill_disk(node, FREE_MIB)
        time.sleep(1)
        for name in NAMES:
            arguments = [f"--collection={name}", "--replication-factor=3"]
            log(
                cluster.run_command(0, "restore", cluster.root / "backup", *arguments, timeout_s=20)
            )
            time.sleep(1)
        violations = [f"after the restores, {failure}" for failure in list_failures(cluster, [])]
        if list_failures(cluster, NAMES):
            for node in cluster.nodes:
                cluster.kill_node(node, signal.SIGTERM)
            for node in cluster.nodes:
                cluster.start_node(node)
            time.sleep(10)
            log(f"exit_statuses={[process.poll() for process in cluster.processes.values()]}")
            violations += [
                f"after a restart, {failure}" for failure in list_failures(cluster, NAMES)
            ]
            log(cluster.read_log(0)[-400:])
        return violations


enter_mount_namespace()
run_script(find_violations)
