"""A purge reports completion although the deduplication table holds an item id of the deleted tenant.

A write with an Idempotency-Key is refused with an error that names the id. The control sends that
write for another id.
"""

from storage_cluster import IS_CONTROL, Cluster, print_event, run_main

ITEM_ID = "alice@deleted-tenant.example"
POINTS = "/collections/passages/points"


def main():
    with Cluster() as cluster:
        cluster.create_collection("passages", sharding_method="custom")
        edit = {
            "shard_key": "deleted",
            "points": ["other" if IS_CONTROL else ITEM_ID],
            "payload": {"seen": True},
        }
        cluster.call(
            "PUT",
            POINTS,
            {"shard_key": "deleted", "points": [{"id": ITEM_ID, "vector": [1, 2, 3, 4]}]},
        )
        cluster.call("POST", f"{POINTS}/delete", {"shard_key": "deleted", "points": [ITEM_ID]})
        print_event(
            f"late edit: {cluster.send(0, 'POST', f'{POINTS}/payload', edit, {'Idempotency-Key': 'edit-1'})}"
        )
        cluster.call("DELETE", "/raftvec/collections/passages/tenants/deleted")
        assert cluster.wait_for_purge(), "purge.is_complete is false after 60 s"
        return [
            f"purge.is_complete is true, but {path} holds the id"
            for path in cluster.find_files(ITEM_ID.encode())
        ]


run_main(main)
