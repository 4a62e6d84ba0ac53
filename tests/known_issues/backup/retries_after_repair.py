"""Shared steps of the scripts that retry a write after a restore with a repair."""

import os

from operator_cluster import BINARY

VERSION_2_BINARY = os.environ["RAFTVEC_VERSION_2_BINARY"]
C, R = "/collections/c", "/raftvec/collections/c"
SPEC = {
    "vectors": {"size": 2, "distance": "Dot"},
    "shard_number": 3,
    "replication_factor": 1,
    "sharding_method": "custom",
}


def build_upsert(tenant, ids):
    return (
        "PUT",
        f"{C}/points",
        {"shard_key": tenant, "points": [{"id": i, "vector": [i, 1]} for i in ids]},
    )


def create_tenants(cluster):
    """Returns a node that has a shard of tenant "wide", but not its home shard."""
    cluster.call("PUT", C, SPEC)
    cluster.call(*build_upsert("wide", range(30)))
    home_shard = cluster.call("GET", f"{R}/layouts")["tenants"][0]["shard_indexes"][0]
    cluster.run_checked(*"reshard move c --tenant wide --shards 0,1,2".split())
    for index in range(6):
        cluster.call(*build_upsert(f"t{index}", [0]))
    cluster.call("PUT", f"{R}/tenant-policy", {"explicit": True})
    for row in cluster.get_status()["nodes"]:
        if row["node"]["name"] != "n0" and any(
            r.get("collection") == "c" and r["shard_index"] != home_shard for r in row["replicas"]
        ):
            return int(row["node"]["name"][1:])


def apply_partly(cluster, node, request):
    cluster.stop_node(node)
    print("partial request:", cluster.send(0, *request))
    cluster.start_node(node)
    cluster.wait_ready()


def upgrade_cluster(cluster, is_complete):
    cluster.binary = BINARY
    for node in list(cluster.nodes)[: None if is_complete else -1]:
        cluster.stop_node(node)
        cluster.start_node(node)
        cluster.wait_ready()
    cluster.wait_for_version(3 if is_complete else 2)


def restore_collection(cluster):
    cluster.call("DELETE", C)
    print(cluster.run_checked("restore", cluster.root / "b"))


DELETION = ("DELETE", f"{R}/tenants/wide?timeout=2", None, {"Idempotency-Key": "deletion"})
