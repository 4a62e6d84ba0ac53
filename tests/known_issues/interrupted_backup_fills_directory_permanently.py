"""After one interrupted `backup --keep 1`, every later run fails on a volume that holds two backups.

The volume has 2.6 times the size of a backup, and all items are replaced between the runs. The second run is
killed when it has copied most of its files. With --control, it finishes.
"""

import subprocess
import time

import numpy as np

from harness.cluster import Cluster
from harness.recovery_support import enter_mount_namespace, get_directory_mib, log
from harness.script import IS_CONTROL, SetupError, run_script

ROW_COUNT, DIMENSION, VOLUME_MIB = 30_000, 768, 250


def replace_items(cluster):
    np.save(cluster.root / "vectors.npy", np.random.rand(ROW_COUNT, DIMENSION).astype("f2"))
    cluster.check_command(0, "import", "items", cluster.root / "vectors.npy", "--first-id=0")
    time.sleep(6)


def find_violations():
    with Cluster(options=["--purge-interval-s=1"]) as cluster:
        volume = cluster.root / "volume"
        volume.mkdir()
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", f"size={VOLUME_MIB}m", "tmpfs", volume], check=True
        )
        try:
            vectors = {"size": DIMENSION, "distance": "Cosine"}
            cluster.create_collection("items", vectors=vectors, replication_factor=1)
            arguments = ["backup", "items", volume / "items", "--keep=1"]
            replace_items(cluster)
            log(cluster.check_command(0, *arguments))
            backup_mib = get_directory_mib(volume)
            replace_items(cluster)
            process = cluster.start_command(0, *arguments)
            if not IS_CONTROL:
                while process.poll() is None and get_directory_mib(volume) < backup_mib * 1.75:
                    pass
                process.kill()
            if (process.wait() == 0) != IS_CONTROL:
                raise SetupError(f"the second run ended with {process.returncode=}")
            violations = []
            for run_number in (3, 4, 5):
                replace_items(cluster)
                exit_status, output = cluster.run_command(0, *arguments)
                log(
                    f"{run_number=}, {exit_status=}, used_mib={get_directory_mib(volume)}: {output:.250}"
                )
                if exit_status != 0:
                    violations.append(f"run {run_number} failed; {backup_mib=}, {VOLUME_MIB=}")
            log(cluster.check_command(0, "restore", volume / "items", "--collection=copy"))
            return violations
        finally:
            subprocess.run(["umount", "--lazy", volume])


enter_mount_namespace()
run_script(find_violations)
