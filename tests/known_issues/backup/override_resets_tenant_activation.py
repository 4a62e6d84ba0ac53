"""The recovery after `force-rejoin` resets a tenant's activations, although a running replica holds them.

Promise: docs/guarantees.md: "`force-rejoin` keeps what a reachable replica holds".
Trigger: a tenant has activated v2 and deactivated v1. n0 stops, the tenant moves, and n0's peers lose their disks.
`--control` omits the move.
"""

import time

from operator_cluster import IS_CONTROL, Cluster, run_check
from override_setup import (
    POINTS,
    ROUTES,
    create_collection,
    find_tenant,
    move_tenant,
    override_shards,
)


def find_problems():
    with Cluster(6) as cluster:
        voters, damaged, intact = create_collection(cluster)
        node = next(node for node in cluster.nodes if node not in voters)
        tenant = find_tenant(cluster, intact[0])
        move_tenant(cluster, tenant, [damaged[0]], 0)
        cluster.call("POST", f"{ROUTES}/rename-generation", {"name": "v1"})
        cluster.call("PUT", f"{ROUTES}/generations/v2", {"size": 2, "distance": "Dot"})
        points = [{"id": i, "vector": {"v1": [i, 1], "v2": [1, -i]}} for i in range(100)]
        cluster.call("PUT", POINTS, {"shard_key": tenant, "points": points})
        cluster.call("POST", f"{ROUTES}/generations/v2/activate", {"shard_key": tenant})
        cluster.call("POST", f"{ROUTES}/generations/v1/deactivate", {"shard_key": tenant})

        def describe_tenant():
            result = cluster.call(
                "GET", f"{ROUTES}/generations", headers={"x-raftvec-tenant": tenant}, node=node
            )
            query = {"shard_key": tenant, "query": [1, 1], "limit": 1}
            return {
                "active generations": [
                    name for name, state in result["generations"].items() if state["active"]
                ],
                "status of a query without a vector name": cluster.send(
                    node, "POST", f"{POINTS}/query", query
                )[0],
            }

        expected = describe_tenant()
        time.sleep(2)
        cluster.stop_node(voters[0])
        if not IS_CONTROL:
            move_tenant(cluster, tenant, [damaged[1]], node)
        assert describe_tenant() == expected
        override_shards(cluster, voters, node)
        actual = describe_tenant()
        problems = [
            f"{key}: {actual[key]}; expected {expected[key]}"
            for key in expected
            if actual[key] != expected[key]
        ]
        for name, expected_status in (("v2", 200), ("v1", 400)):
            body = {"shard_key": tenant, "points": [{"id": 500, "vector": {name: [1, 1]}}]}
            status, response = cluster.send(node, "PUT", POINTS, body)
            if (status == 200) != (expected_status == 200):
                problems.append(f"upsert with only {name}: status {status}: {response[:200]}")
        print(
            "query of v2:",
            cluster.send(
                node,
                "POST",
                f"{POINTS}/query",
                {"shard_key": tenant, "query": [1, 1], "using": "v2", "limit": 1},
            ),
        )
        return problems


run_check(find_problems)
