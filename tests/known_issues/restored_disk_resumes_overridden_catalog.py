"""A restored disk and a returning voter resume the catalog that `force-rejoin` has given up.

The override continues from n0, which the lost history had demoted, and without n2. Later n0 is down,
n1 reboots with its disk from before the override, and n2 returns. The control keeps n1's current disk.
"""

import shutil
import time

from harness.cluster import Cluster
from harness.override_support import start_nodes
from harness.script import IS_CONTROL, poll_until, run_script, wait_until


def list_collections(cluster, node):
    """Return the names, or None if the request fails."""
    status, content = cluster.send(node, "GET", "/collections", timeout_s=10)
    return {entry["name"] for entry in content["result"]["collections"]} if status == 200 else None


def find_violations():
    with Cluster() as cluster:
        time.sleep(2)
        cluster.kill_node(0)
        # A catalog voter is demoted after 15 s.
        time.sleep(22)
        cluster.cut_power([1, 2])
        disk = cluster.get_data_directory(1)
        saved_disk = disk.rename(cluster.root / "saved-disk")
        start_nodes(cluster, [0, 1])

        def override_catalog():
            cluster.run_command(0, "cluster", "force-rejoin", "--catalog", "--accept-data-loss")
            return poll_until(lambda: list_collections(cluster, 1) is not None, 3)

        wait_until(override_catalog, description="serving after force-rejoin")
        cluster.create_collection("c")
        cluster.upsert_points("c", [1, 2])

        cluster.kill_node(0)
        cluster.cut_power([1])
        if not IS_CONTROL:
            shutil.rmtree(disk)
            saved_disk.rename(disk)
        start_nodes(cluster, [1, 2])
        poll_until(lambda: list_collections(cluster, 2) is not None, 20)
        names = list_collections(cluster, 2)
        print(f"{names=}")
        if names is None or "c" in names:
            return []
        status, _ = cluster.send(2, "GET", "/collections/c/points/1")
        return [f"the collection from after the override is not listed, and a read got {status=}"]


run_script(find_violations)
