"""force-rejoin rolls back a tenant's former shard to before the move. The tenant's current shard is intact.

`--rollback=target` rolls back the target instead. `--control` moves the tenant before the replica falls behind.
"""

import time
from typing import Any

from cluster_harness import (
    IS_CONTROL,
    Cluster,
    HarnessError,
    get_option,
    poll_until,
    run_main,
    wait_until,
)

NODES = list(range(6))
ROUTE, POINTS = "/raftvec/collections/items", "/collections/items/points"
ROLLS_BACK_TARGET = get_option("rollback", "home") == "target"


def upsert_items(cluster: Cluster, node: int, ids: Any) -> tuple[int, Any]:
    return cluster.send(
        node,
        "PUT",
        POINTS + "?timeout=2",
        {"shard_key": "acme", "points": [{"id": i, "vector": [i, 1]} for i in ids]},
    )


def read_ids(cluster: Cluster, node: int) -> set[int] | None:
    return cluster.read_point_ids(node, "items", {"x-raftvec-tenant": "acme"})


def move_tenant(cluster: Cluster, node: int) -> None:
    print(cluster.run_command(node, "reshard", "move", "items", "--tenant=acme", "--shards=1"))


def run_scenario() -> list[str]:
    with Cluster() as cluster:
        cluster.initialize_cluster(NODES)
        body = {"vectors": {"size": 2, "distance": "Euclid"}, "sharding_method": "custom"}
        cluster.call(0, "PUT", "/collections/items", body)
        cluster.call(0, "POST", f"{ROUTE}/add-shards", {"shard_count": 2})
        voters = [
            wait_until(lambda: cluster.get_placement(0, "items", index))[0] for index in (0, 1)
        ]
        if set(voters[0]) & set(voters[1]):
            raise HarnessError(f"the shards share nodes: {voters}")
        wait_until(lambda: upsert_items(cluster, 0, [1, 2, 3])[0] == 200)
        wait_until(lambda: len(cluster.list_replicas(0, "")) == 6)
        time.sleep(2)
        survivor, *lost_nodes = voters[ROLLS_BACK_TARGET]
        router = voters[not ROLLS_BACK_TARGET][0]
        if IS_CONTROL:
            move_tenant(cluster, router)
            time.sleep(1)
        cluster.kill_node(survivor)
        time.sleep(2)
        move_tenant(cluster, router)
        wait_until(lambda: upsert_items(cluster, router, [4, 5])[0] == 200)
        cluster.call(router, "POST", f"{POINTS}/delete", {"shard_key": "acme", "points": [1]})
        for node in lost_nodes:
            cluster.kill_node(node)
            cluster.delete_disk(node)
        for node in (survivor, *lost_nodes):
            cluster.start_node(node)
        wait_until(
            lambda: any(outage["needs_operator"] for outage in cluster.list_outages(router)),
            40,
            "needs_operator",
        )
        time.sleep(2)
        print(cluster.list_outages(router))
        request = {
            "collection": "items",
            "shard_index": int(ROLLS_BACK_TARGET),
            "accept_data_loss": True,
        }
        cluster.call(router, "POST", "/raftvec/cluster/force-rejoin", request)
        cluster.wait_until_ready(NODES)
        violations = []
        print("reads:", reads := {node: read_ids(cluster, node) for node in NODES})
        if ROLLS_BACK_TARGET:
            if not poll_until(lambda: upsert_items(cluster, router, [6])[0] == 200, 30):
                violations.append(
                    f"the tenant takes no write 30 s after the override: {upsert_items(cluster, router, [6])}"
                )
            return violations
        if any(ids != {2, 3, 4, 5} for ids in reads.values()):
            violations.append(
                f"linearizable reads {reads}, expected {{2, 3, 4, 5}} from the intact shard 1"
            )
        print(
            "later upserts:",
            upsert_items(cluster, router, [6])[0],
            upsert_items(cluster, survivor, [7])[0],
        )
        print("reads:", {node: read_ids(cluster, node) for node in NODES})
        print("GET collection:", str(cluster.send(router, "GET", "/collections/items"))[:200])
        # The new attempt needs a greater log index than the lost one had.
        for _ in range(30):
            upsert_items(cluster, survivor, [7])
        cluster.call(
            survivor, "POST", f"{ROUTE}/move-tenant", {"shard_key": "acme", "shard_indexes": [1]}
        )
        time.sleep(12)
        reads = {node: read_ids(cluster, node) for node in NODES}
        if any(ids != {2, 3, 4, 5, 6, 7} for ids in reads.values()):
            violations.append(
                f"after upserts of 6 and 7 and a repeated move: {reads}, expected 2 to 7"
            )
        return violations


run_main(run_scenario)
