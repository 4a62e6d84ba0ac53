"""A concurrent creation and deletion of an explicit tenant both get 200, and its shards disagree.

The script then upserts single items. Those that get 200 must be visible to a query, and if the tenant is deleted,
all must get 404. --control sends the creation and the deletion one after the other, in alternating order.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, run_check

COLLECTION = "/collections/passages"
EXTENSIONS = "/raftvec" + COLLECTION
ROUND_COUNT = 200
ITEM_COUNT = 12


def find_violations() -> list[str]:
    with Cluster() as cluster, ThreadPoolExecutor(1 if IS_CONTROL else 2) as executor:
        cluster.create_collection("passages", shard_count=3)
        cluster.call(0, "PUT", EXTENSIONS + "/tenant-policy", {"explicit": True})
        cluster.call(0, "PUT", COLLECTION + "/shards", {"shard_key": "acme", "shards_number": 3})
        tenant = {"shard_key": "acme"}

        def create_tenant() -> None:
            cluster.call(0, "PUT", COLLECTION + "/shards", tenant)

        def delete_tenant() -> None:
            # The creation reads the catalog first. The same read aligns the two writes.
            cluster.call(1, "GET", COLLECTION + "/exists")
            cluster.call(1, "POST", COLLECTION + "/shards/delete", tenant)

        for round_index in range(ROUND_COUNT):
            create_tenant()
            requests = [create_tenant, delete_tenant][:: 1 if round_index % 2 else -1]
            for future in [executor.submit(request) for request in requests]:
                future.result()
            bodies = [
                tenant | {"points": [{"id": item_id, "vector": [1, 0]}]}
                for item_id in range(ITEM_COUNT)
            ]
            statuses = [cluster.send(2, "PUT", COLLECTION + "/points", body)[0] for body in bodies]
            query_status = cluster.send(
                2, "POST", COLLECTION + "/points/query", tenant | {"query": [1, 0]}
            )[0]
            if set(statuses) != {query_status}:
                shard_keys = cluster.call(2, "GET", COLLECTION + "/shards")["shard_keys"]
                return [
                    f"round {round_index}: {statuses.count(200)} of {ITEM_COUNT} upserts got 200, "
                    f"but a query gets {query_status} and shard_keys={shard_keys}"
                ]
        return []


run_check(find_violations)
