"""Known bug 34 (late): an invalid vector update applies on the shards whose parts are valid.

The update has only v2. For one item of shard 0 it repeats the stored vector, for one of shard 1 it is
a replacement without the active v1, and the others lack v2. With --control, both are replacements.
"""

from local_cluster import COLLECTION, IS_CONTROL, RAFTVEC, Cluster, run_script

ITEM_COUNT = 20
GENERATION = {"size": 2, "distance": "Dot"}


def find_violations():
    with Cluster() as cluster:
        cluster.create_collection({"v1": GENERATION}, shard_count=2, has_tenants=False)
        cluster.call(0, "PUT", f"{RAFTVEC}/generations/v2", GENERATION)
        # One of the rounds has item 0 and other_id on different shards, in the required order.
        for identical_id, other_id in [
            pair for id in range(1, ITEM_COUNT) for pair in ((0, id), (id, 0))
        ]:
            get_vectors = lambda id: (
                {"v1": [1, id]} | ({"v2": [1, id]} if id in (identical_id, other_id) else {})
            )
            cluster.call(
                0,
                "PUT",
                f"{COLLECTION}/points",
                {"points": [{"id": id, "vector": get_vectors(id)} for id in range(ITEM_COUNT)]},
            )
            get_value = lambda id: [1 if id == identical_id and not IS_CONTROL else 2, id]
            points = [{"id": id, "vector": {"v2": get_value(id)}} for id in range(ITEM_COUNT)]
            status, response = cluster.send(
                0, "PUT", f"{COLLECTION}/points/vectors", {"points": points}
            )
            vector_count = (
                ITEM_COUNT
                - cluster.call(0, "GET", f"{RAFTVEC}/generations")["generations"]["v2"][
                    "missing_count"
                ]
            )
            if (status, vector_count) != (400, 2):
                return [
                    f"expected 400 and no change; got {status} {response}, and {vector_count - 2} vectors were attached"
                ]
        return []


run_script(find_violations)
