"""A keyed retry applies again if only one attempt has the redundant x-raftvec-tenant header.

Both attempts have the same key, method, path, tenant and body. --control sends the header with both.
"""

from harness import IS_CONTROL, Cluster, run_check

POINTS = "/collections/passages/points"


def find_violations() -> list[str]:
    with Cluster() as cluster:
        cluster.create_collection("passages")
        body = {"shard_key": "acme", "points": [{"id": 1, "vector": [1, 0]}]}
        key_header = {"Idempotency-Key": "upsert-1"}
        both_headers = key_header | {"x-raftvec-tenant": "acme"}
        cluster.call(0, "PUT", POINTS, body, both_headers)
        cluster.call(0, "POST", POINTS + "/delete", {"shard_key": "acme", "points": [1]})
        cluster.call(1, "PUT", POINTS, body, both_headers if IS_CONTROL else key_header)
        item_count = cluster.call(0, "POST", POINTS + "/count", {"shard_key": "acme"})["count"]
        return ["the retry revived the deleted item"] if item_count else []


run_check(find_violations)
