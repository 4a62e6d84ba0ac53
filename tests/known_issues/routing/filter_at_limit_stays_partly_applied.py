"""A partly applied keyed delete with a filter at the size limit can never finish after a move.

Shard 1 has no majority during the first attempt. With --control, the filter has 100 conditions fewer.
"""

from local_cluster import COLLECTION, IS_CONTROL, Cluster, run_script, wait_until

ITEM_COUNT = 100
CONDITION_COUNT = 4095 - 100 * IS_CONTROL
KEY = {"Idempotency-Key": "delete"}


def find_violations():
    with Cluster(node_count=6) as cluster:
        cluster.create_collection({"size": 2, "distance": "Dot"}, shard_count=2, has_tenants=False)
        points = [{"id": id, "vector": [1, id], "payload": {"n": id}} for id in range(ITEM_COUNT)]
        cluster.call(0, "PUT", f"{COLLECTION}/points", {"points": points})
        wait_until(lambda: len(cluster.list_replicas()) == 6)
        nodes_by_shard = [
            {node for shard, node, _ in cluster.list_replicas() if shard == index}
            for index in (0, 1)
        ]
        stopped_nodes = sorted(nodes_by_shard[1], key=lambda node: node in nodes_by_shard[0])[:2]
        router = next(node for node in cluster.nodes if node not in stopped_nodes)
        cluster.call(router, "GET", COLLECTION)
        for node in stopped_nodes:
            cluster.kill_node(node)
        wait_until(lambda: cluster.send(router, "GET", f"{COLLECTION}?timeout=2")[0] == 503)
        body = {
            "filter": {
                "should": [
                    {"key": "n", "match": {"value": value}} for value in range(CONDITION_COUNT)
                ]
            }
        }
        status, response = cluster.send(router, "POST", f"{COLLECTION}/points/delete", body, KEY)
        assert status == 504, response
        for node in stopped_nodes:
            cluster.start_node(node)
        cluster.wait_ready()
        cluster.move_tenant("", [1, 0], router)
        results = [
            cluster.send(node, "POST", f"{COLLECTION}/points/delete", body, KEY)
            for node in cluster.nodes
        ]
        item_count = cluster.call(router, "POST", f"{COLLECTION}/points/count", {})["count"]
        return (
            [f"{item_count} items remain; the last of 6 retries gets {results[-1]}"]
            if item_count
            else []
        )


run_script(find_violations)
