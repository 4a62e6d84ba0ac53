"""After force-rejoin, the keyed retry of an activation for all tenants applies again on one shard.

The activation is still the collection's default, but the overridden shard has lost its result. The
retry undoes a tenant's later deactivation there, and the tenant's upserts without the generation are
then refused. `--control` restarts the shard's node with its disk. See journal 2242.
"""

import shutil

from harness.cluster import Cluster, get_node_number
from harness.script import IS_CONTROL, run_script, wait_until

ROUTES = "/raftvec/collections/items"
VECTOR_SPEC = {"size": 2, "distance": "Dot"}
TENANTS = [f"tenant-{index}" for index in range(12)]


def send_upsert(cluster, tenant, generations):
    points = [{"id": 1, "vector": {name: [1, 0] for name in generations}}]
    body = {"shard_key": tenant, "points": points}
    return cluster.send(0, "PUT", "/collections/items/points", body)


def find_violations():
    with Cluster() as cluster:
        layout = {"shard_number": 3, "replication_factor": 1, "sharding_method": "custom"}
        cluster.create_collection("items", vectors={"v1": VECTOR_SPEC}, **layout)
        cluster.call(0, "PUT", f"{ROUTES}/generations/v2", VECTOR_SPEC)
        activation = "POST", f"{ROUTES}/generations/v2/activate", {}, {"Idempotency-Key": "key"}
        cluster.call(0, *activation)
        node = next(
            get_node_number(status)
            for status in cluster.get_status(0)["nodes"]
            if any(replica.get("shard_index") == 1 for replica in status["replicas"])
        )
        cluster.kill_node(node)
        if not IS_CONTROL:
            shutil.rmtree(cluster.get_data_directory(node))
        cluster.start_node(node)

        def override_shard():
            arguments = ["cluster", "force-rejoin", "--collection=items", "--accept-data-loss"]
            if not IS_CONTROL:
                cluster.run_command(node, *arguments)
            return cluster.send(0, "GET", f"{ROUTES}/layouts")[0] == 200

        wait_until(override_shard, description="the shard's recovery")
        for tenant in TENANTS:
            wait_until(lambda name=tenant: send_upsert(cluster, name, ["v1", "v2"])[0] == 200)
            cluster.call(0, "POST", f"{ROUTES}/generations/v2/deactivate", {"shard_key": tenant})
        cluster.call(0, *activation)
        responses = {tenant: send_upsert(cluster, tenant, ["v1"]) for tenant in TENANTS}
        return [
            f"the upsert of {tenant} got {status=}: {content}"
            for tenant, (status, content) in responses.items()
            if status != 200
        ]


run_script(find_violations)
