"""A tenant that is deleted during an upgrade is not purged when the version rises, and blocks the purge status.

Only n0 runs the current release at the deletion, and it does not lead afterwards. The control deletes at version 2.
"""

import os
import time

from operator_cluster import BINARY, IS_CONTROL, Cluster, run_check

TENANTS = "abcdefgh"
PURGE_TIMEOUT_S = 90


def upgrade_node(cluster: Cluster, node: int) -> None:
    cluster.stop_node(node)
    cluster.start_node(node, BINARY)
    cluster.wait_ready()


def delete_tenants(cluster: Cluster) -> None:
    for tenant in TENANTS:
        cluster.call("DELETE", f"/raftvec/collections/c/tenants/{tenant}")


def find_problems() -> list[str]:
    with Cluster(4, binary=os.environ["RAFTVEC_OLD_BINARY"]) as cluster:
        spec = {
            "vectors": {"size": 2, "distance": "Dot"},
            "sharding_method": "custom",
            "shard_number": 6,
        }
        cluster.call("PUT", "/collections/c", spec)
        for tenant in TENANTS:
            points = [{"id": 1, "vector": [1, 0], "payload": {"text": "confidential"}}]
            cluster.call("PUT", "/collections/c/points", {"shard_key": tenant, "points": points})
        upgrade_node(cluster, 0)
        if not IS_CONTROL:
            delete_tenants(cluster)
        # The idle replicas save a snapshot within this time, so their upgrade does not replay the deletion.
        time.sleep(25)
        # The second restart of n0 gives its leaderships to other nodes.
        for node in (1, 2, 0):
            upgrade_node(cluster, node)
        upgrade_node(cluster, 3)
        cluster.wait_for_version(2)
        if IS_CONTROL:
            delete_tenants(cluster)
        deadline = time.monotonic() + PURGE_TIMEOUT_S
        while not (purge := cluster.get_status()["purge"])["is_complete"]:
            if time.monotonic() > deadline:
                return [
                    f"{PURGE_TIMEOUT_S} s after the version rose, the purge still waits for {purge['pending']}"
                ]
            time.sleep(1)
        return []


run_check(find_problems)
