"""Known bug 20 (early): the keyed retry of an edit that got 404 applies on the other shards.

With --control, the missing item is not created before the retry.
"""

from local_cluster import COLLECTION, IS_CONTROL, Cluster, run_script

ITEM_COUNT = 30
KEY = {"Idempotency-Key": "edit"}


def find_violations():
    with Cluster() as cluster:

        def upsert_items(ids, status):
            points = [{"id": id, "vector": [1, id], "payload": {"status": status}} for id in ids]
            cluster.call(0, "PUT", f"{COLLECTION}/points", {"points": points})

        cluster.create_collection({"size": 2, "distance": "Dot"}, shard_count=3, has_tenants=False)
        upsert_items(range(1, ITEM_COUNT), "open")
        edit = {"points": list(range(ITEM_COUNT)), "payload": {"status": "closed"}}
        assert cluster.send(0, "POST", f"{COLLECTION}/points/payload", edit, KEY)[0] == 404
        upsert_items(range(IS_CONTROL, ITEM_COUNT), "reopened")
        statuses = [
            cluster.send(node, "POST", f"{COLLECTION}/points/payload", edit, KEY)[0]
            for node in cluster.nodes
        ]
        count_body = {"filter": {"must": [{"key": "status", "match": {"value": "closed"}}]}}
        edited_count = cluster.call(0, "POST", f"{COLLECTION}/points/count", count_body)["count"]
        if (statuses, edited_count) == ([404] * 3, 0):
            return []
        return [
            f"the first attempt got 404; the retries get {statuses}, and {edited_count} of {ITEM_COUNT} items are edited"
        ]


run_script(find_violations)
