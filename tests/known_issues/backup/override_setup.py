"""Six nodes whose shards have two disjoint voter sets, for the scripts about `force-rejoin`."""

import time

from operator_cluster import wait_until

POINTS = "/collections/c/points"
ROUTES = "/raftvec/collections/c"


def create_collection(cluster):
    """Return (voter set with n0, its shard indexes, the other shard indexes)."""
    wait_until(
        lambda: sum(bool(n.get("catalog_replica")) for n in cluster.get_status()["nodes"]) == 6
    )
    cluster.run_checked("cluster", "pause")
    spec = {
        "vectors": {"size": 2, "distance": "Dot"},
        "sharding_method": "custom",
        "shard_number": 6,
    }
    cluster.call("PUT", "/collections/c", spec)
    cluster.wait_ready()
    voters = {index: set() for index in range(6)}
    for node in cluster.get_status()["nodes"]:
        for replica in node["replicas"]:
            voters[replica.get("shard_index", 0)].add(int(node["node"]["name"][1:]))
    first = next(nodes for nodes in voters.values() if 0 in nodes)
    damaged = [index for index, nodes in voters.items() if nodes == first]
    intact = [index for index, nodes in voters.items() if nodes.isdisjoint(first)]
    assert len(damaged) >= 2 and intact, voters
    return sorted(first), damaged, intact


def upsert_items(cluster, tenant, ids, text, node):
    points = [{"id": i, "vector": [i, 1], "payload": {"text": text}} for i in ids]
    cluster.call("PUT", POINTS, {"shard_key": tenant, "points": points}, node=node)


def get_layout(cluster, tenant, node):
    return next(
        t
        for t in cluster.call("GET", f"{ROUTES}/layouts", node=node)["tenants"]
        if t["name"] == tenant
    )


def find_tenant(cluster, home_shard):
    """Return a tenant with one item whose home is `home_shard`."""
    for index in range(200):
        tenant = f"t{home_shard}-{index}"
        upsert_items(cluster, tenant, [0], "old", 0)
        if get_layout(cluster, tenant, 0)["shard_indexes"] == [home_shard]:
            return tenant


def move_tenant(cluster, tenant, shard_indexes, node, binary=None):
    shards = ",".join(map(str, shard_indexes))
    cluster.run_checked(
        "reshard", "move", "c", f"--tenant={tenant}", f"--shards={shards}", node=node, binary=binary
    )


def override_shards(cluster, voters, other_node, binary=None):
    """voters[0] is stopped. Lose the disk of voters[1] and the machine voters[2], and follow the runbook."""
    lagging, wiped, lost = voters
    cluster.kill_node(wiped)
    cluster.kill_node(lost)
    cluster.wipe_node(wiped)
    cluster.start_node(lagging, binary)
    cluster.start_node(wiped, binary)
    time.sleep(6)
    print(
        cluster.run_command("cluster", "status", node=other_node)[1].split("NEEDS AN OPERATOR")[-1][
            :600
        ]
    )
    command = ("cluster", "force-rejoin", "--collection=c", "--accept-data-loss")
    print(cluster.run_checked(*command, node=other_node))
    cluster.wait_ready([lagging, wiped])
    time.sleep(4)
    print("GET layouts:", str(cluster.send(other_node, "GET", f"{ROUTES}/layouts"))[:250])
