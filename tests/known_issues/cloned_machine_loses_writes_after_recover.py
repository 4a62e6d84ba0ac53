"""A replaced machine resumes the earlier history after its clone rejoined through `cluster recover`.

The clone has a copy of n1's disk, and the same machine id, host name and path of the runtime directory.
n2 is down meanwhile, and later forms a majority with the original. The control reboots the original.
"""

import shutil
import time

from harness.cluster import Cluster
from harness.override_support import POINTS, start_nodes
from harness.script import IS_CONTROL, poll_until, run_script, wait_until

EXPECTED_IDS = {2, 3}


def find_violations():
    with Cluster() as cluster:
        cluster.create_collection("c")
        cluster.upsert_points("c", [1, 2])
        time.sleep(2)
        cluster.kill_node(2)
        cluster.kill_node(1)
        disk, markers = cluster.get_data_directory(1), cluster.root / "run1"
        original_disk = disk.rename(cluster.root / "original-disk")
        original_markers = markers.rename(cluster.root / "original-markers")
        shutil.copytree(original_disk, disk)
        cluster.start_node(1)
        time.sleep(3)
        recover = lambda: cluster.run_command(0, "cluster", "recover", "--no-disk-restored")[0] == 0
        wait_until(recover, description="`cluster recover` succeeds")
        cluster.wait_until_ready([0, 1])
        cluster.upsert_points("c", [3])
        cluster.call(0, "POST", f"{POINTS}/delete", {"points": [1]})

        cluster.kill_node(0)
        cluster.cut_power([1])
        shutil.rmtree(disk)
        original_disk.rename(disk)
        if not IS_CONTROL:
            original_markers.rename(markers)
        start_nodes(cluster, [1, 2])
        ids = poll_until(lambda: cluster.read_point_ids(2, "c"), 20)
        if not ids or ids == EXPECTED_IDS:
            return []
        return [f"a linearizable read returned {ids=}; {EXPECTED_IDS=}"]


run_script(find_violations)
