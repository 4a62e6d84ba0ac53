"""A purge reports completion although a snapshot's state file holds a payload of the deleted tenant.

The payload is set by an edit that applies in steps, and a snapshot is saved between two steps. The
control writes the same payloads with upserts. All nodes have the default settings.
"""

from storage_cluster import IS_CONTROL, Cluster, get_option, print_event, run_main

CANARY = "payload-of-the-deleted-tenant"
ITEM_COUNT, DIMENSION = get_option("item-count", 60_000), 64


def upsert_items(cluster, tenant, item_count, payload):
    for first_id in range(0, item_count, 5_000):
        ids = range(first_id, min(first_id + 5_000, item_count))
        points = [
            {"id": i, "vector": [(i * j) % 97 for j in range(DIMENSION)], "payload": payload}
            for i in ids
        ]
        cluster.call("PUT", "/collections/passages/points", {"shard_key": tenant, "points": points})


def main():
    with Cluster() as cluster:
        cluster.create_collection("passages", DIMENSION, sharding_method="custom")
        for tenant_index in range(200):
            upsert_items(cluster, f"kept-{tenant_index}", 1, {"text": "kept"})
        upsert_items(
            cluster, "deleted", ITEM_COUNT, {"owner": CANARY} if IS_CONTROL else {"owner": "nobody"}
        )
        if not IS_CONTROL:
            edit = {"shard_key": "deleted", "filter": {}, "payload": {"owner": CANARY}}
            print_event(
                f"edit: {cluster.call('POST', '/collections/passages/points/payload?timeout=60', edit)}"
            )
        cluster.call("DELETE", "/raftvec/collections/passages/tenants/deleted")
        assert cluster.wait_for_purge(), "purge.is_complete is false after 60 s"
        print_event("purge.is_complete is true")
        return [
            f"purge.is_complete is true, but {path} holds the payload"
            for path in cluster.find_files(CANARY.encode())
        ]


run_main(main)
