"""A payload edit that makes one stored payload too large gets 504, and applies on the other shard.

Only the item's shard can check the size. With --control, the collection has one shard.
"""

from local_cluster import COLLECTION, IS_CONTROL, Cluster, run_script

ITEM_COUNT = 20
MAX_PAYLOAD_BYTES = 1 << 20


def find_violations():
    with Cluster() as cluster:
        cluster.create_collection(
            {"size": 2, "distance": "Dot"}, shard_count=1 if IS_CONTROL else 2, has_tenants=False
        )
        points = [{"id": id, "vector": [1, id]} for id in range(ITEM_COUNT)]
        points[0]["payload"] = {"text": "x" * (MAX_PAYLOAD_BYTES - 100)}
        cluster.call(0, "PUT", f"{COLLECTION}/points", {"points": points})
        edit = {"points": list(range(ITEM_COUNT)), "payload": {"note": "x" * 200}}
        status, response = cluster.send(0, "POST", f"{COLLECTION}/points/payload", edit)
        count_body = {"filter": {"must_not": [{"is_empty": {"key": "note"}}]}}
        edited_count = cluster.call(0, "POST", f"{COLLECTION}/points/count", count_body)["count"]
        if (status, edited_count) == (400, 0):
            return []
        return [f"expected 400; got {status} {response}, and {edited_count} items are edited"]


run_script(find_violations)
