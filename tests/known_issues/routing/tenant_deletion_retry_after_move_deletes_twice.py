"""With explicit tenants, the keyed retry of a partly applied tenant deletion applies twice after a move.

The deletion applies on one of two shards, because the other has no majority. The tenant is created
again, written and moved, and the deletion is retried. With --control, the tenant does not move.
"""

from local_cluster import COLLECTION, IS_CONTROL, RAFTVEC, Cluster, run_script, wait_until

ITEM_COUNT = 100
KEY = {"Idempotency-Key": "delete-tenant"}


def find_violations():
    with Cluster(node_count=6) as cluster:

        def upsert_items(text):
            points = [
                {"id": id, "vector": [1, id], "payload": {"text": text}} for id in range(ITEM_COUNT)
            ]
            cluster.call(
                router, "PUT", f"{COLLECTION}/points", {"shard_key": tenant, "points": points}
            )

        def count_items():
            return cluster.call(
                router, "POST", f"{COLLECTION}/points/count", {"shard_key": tenant}
            )["count"]

        cluster.create_collection({"size": 2, "distance": "Dot"}, shard_count=2)
        tenant = cluster.find_tenant_name(home_shard=0)
        cluster.call(0, "PUT", f"{RAFTVEC}/tenant-policy", {"explicit": True})
        cluster.move_tenant(tenant, [0, 1])
        wait_until(lambda: len(cluster.list_replicas()) == 6)
        nodes_by_shard = [
            {node for shard, node, _ in cluster.list_replicas() if shard == index}
            for index in (0, 1)
        ]
        stopped_nodes = sorted(nodes_by_shard[1], key=lambda node: node in nodes_by_shard[0])[:2]
        router = next(node for node in cluster.nodes if node not in stopped_nodes)
        upsert_items("old")
        for node in stopped_nodes:
            cluster.kill_node(node)
        wait_until(lambda: cluster.send(router, "GET", f"{COLLECTION}?timeout=2")[0] == 503)
        status, response = cluster.send(router, "DELETE", f"{RAFTVEC}/tenants/{tenant}", None, KEY)
        print("first attempt:", status, response)
        assert status == 504
        for node in stopped_nodes:
            cluster.start_node(node)
        cluster.wait_ready()

        cluster.call(router, "PUT", f"{COLLECTION}/shards", {"shard_key": tenant})
        expected_count = ITEM_COUNT - count_items()
        assert 0 < expected_count < ITEM_COUNT, expected_count
        upsert_items("new")
        if not IS_CONTROL:
            cluster.move_tenant(tenant, [1, 0], router)
        print("retry:", cluster.call(router, "DELETE", f"{RAFTVEC}/tenants/{tenant}", None, KEY))
        cluster.call(router, "PUT", f"{COLLECTION}/shards", {"shard_key": tenant})
        if count_items() == expected_count:
            return []
        return [
            f"{expected_count} items were written where the deletion had already applied; {count_items()} remain"
        ]


run_script(find_violations)
