"""A keyed write applies again to a recreated collection if its node was down during the deletion.

The collection has one replica of each shard. --control omits the restart.
"""

from harness import IS_CONTROL, Cluster, run_check, wait_until

PATH = "/collections/c"
SPEC = {"vectors": {"size": 2, "distance": "Dot"}, "shard_number": 3, "replication_factor": 1}
ITEM_COUNT = 20
UPSERT = {"points": [{"id": item_id, "vector": [1, 0]} for item_id in range(ITEM_COUNT)]}


def find_violations():
    with Cluster() as cluster:

        def delete_items():
            return [
                cluster.send(
                    0,
                    "POST",
                    PATH + "/points/delete",
                    {"points": [item_id]},
                    {"Idempotency-Key": f"k{item_id}"},
                )[0]
                for item_id in range(ITEM_COUNT)
            ]

        cluster.call(0, "PUT", PATH, SPEC)
        cluster.call(0, "PUT", PATH + "/points", UPSERT)
        assert set(delete_items()) == {200}
        if not IS_CONTROL:
            cluster.kill_process(2)
        wait_until(
            lambda: (
                cluster.send(0, "DELETE", PATH)[0] == 200
                or not cluster.call(0, "GET", "/collections")["collections"]
            )
        )
        if not IS_CONTROL:
            cluster.start_node(2)
            cluster.wait_until_ready()
        wait_until(lambda: cluster.send(0, "PUT", PATH, SPEC)[0] == 200)
        cluster.call(0, "PUT", PATH + "/points", UPSERT)
        print("statuses of the retries:", delete_items())
        count = cluster.call(0, "POST", PATH + "/points/count", {})["count"]
        return [
            f"the retries deleted {ITEM_COUNT - count} of {ITEM_COUNT} items of the new collection"
        ] * (count < ITEM_COUNT)


run_check(find_violations)
