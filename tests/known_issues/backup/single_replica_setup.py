"""Five nodes with one single-replica shard each, whose disks can be copied and restored."""

import shutil
import subprocess
import time

import xxhash
from operator_cluster import wait_until

POINTS, ROUTES = "/collections/c/points", "/raftvec/collections/c"


def create_collection(cluster, vectors, shard_count=5):
    """Return each shard's node."""
    time.sleep(3)
    cluster.run_checked("cluster", "pause")
    spec = {
        "vectors": vectors,
        "sharding_method": "custom",
        "shard_number": shard_count,
        "replication_factor": 1,
    }
    cluster.call("PUT", "/collections/c", spec)
    cluster.wait_ready()
    return list_shard_nodes(cluster)


def list_shard_nodes(cluster):
    nodes = cluster.get_status()["nodes"]
    return {
        r.get("shard_index", 0): int(n["node"]["name"][1:]) for n in nodes for r in n["replicas"]
    }


def list_tenant_names(home_shard, shard_count=5):
    names = (f"t{index}" for index in range(100_000))
    return (
        name
        for name in names
        if xxhash.xxh3_64_intdigest(name.encode()) % shard_count == home_shard
    )


def move_tenant(cluster, tenant, shard_indexes):
    cluster.run_checked(
        "reshard",
        "move",
        "c",
        f"--tenant={tenant}",
        f"--shards={','.join(map(str, shard_indexes))}",
    )


def copy_disk(cluster, node):
    cluster.pause_node(node)
    time.sleep(0.05)
    subprocess.run(
        ["cp", "-a", cluster.root / f"n{node}", cluster.root / f"copy{node}"], check=True
    )
    cluster.resume_node(node)


def restore_disk(cluster, node):
    """A node without a copy gets an empty disk."""
    cluster.kill_node(node)
    shutil.rmtree(cluster.root / f"n{node}")
    if (cluster.root / f"copy{node}").exists():
        (cluster.root / f"copy{node}").rename(cluster.root / f"n{node}")
    cluster.start_node(node)
    time.sleep(4)


def override_shards(cluster, node, timeout_s=40):
    """Return whether the collection serves within `timeout_s`."""
    print(
        cluster.run_checked(
            "cluster", "force-rejoin", "--collection=c", "--accept-data-loss", node=node
        )
    )
    try:
        print(
            "recovered after",
            wait_until(lambda: cluster.send(node, "GET", f"{ROUTES}/layouts")[0] == 200, timeout_s),
        )
        return True
    except AssertionError:
        print(cluster.send(node, "GET", f"{ROUTES}/layouts"), flush=True)
        subprocess.run(
            f"grep -h 'force-rejoin is deferred' {cluster.root}/n*.log | tail -n2", shell=True
        )
        return False
