"""The keyed retry of a split tenant's activation does not get the first answer.

An acknowledged activation's retry gets 409, and a refused one's retry applies. With --control the
tenant has one shard.
"""

from harness.cluster import Cluster
from harness.script import IS_CONTROL, SetupError, run_script

PATH, GENERATION_PATH, TENANT = (
    "/collections/c",
    "/raftvec/collections/c/generations/v2",
    {"shard_key": "acme"},
)


def find_violations():
    with Cluster() as cluster:
        vectors = {"v1": {"size": 2, "distance": "Dot"}}
        cluster.create_collection("c", vectors=vectors, shard_number=2, sharding_method="custom")
        cluster.call(0, "PUT", GENERATION_PATH, vectors["v1"])
        cluster.call(0, "PUT", f"{PATH}/shards", TENANT | {"shards_number": 1 if IS_CONTROL else 2})

        def upsert_items(*generations):
            points = [
                {"id": point_id, "vector": dict.fromkeys(generations, [1, 1])}
                for point_id in range(20)
            ]
            cluster.call(0, "PUT", f"{PATH}/points", TENANT | {"points": points})

        def send_activation(key):
            return cluster.send(
                0, "POST", f"{GENERATION_PATH}/activate", TENANT, {"Idempotency-Key": key}
            )[0]

        upsert_items("v1", "v2")
        acknowledged_statuses = [send_activation("first")]
        cluster.call(0, "POST", f"{GENERATION_PATH}/deactivate", TENANT)
        upsert_items("v1")
        acknowledged_statuses.append(send_activation("first"))
        refused_statuses = [send_activation("second")]
        upsert_items("v1", "v2")
        refused_statuses.append(send_activation("second"))
    if (acknowledged_statuses[0], refused_statuses[0]) != (200, 409):
        raise SetupError(f"{acknowledged_statuses=} {refused_statuses=}")
    return [
        f"an activation got {first}, and its keyed retry {retry}"
        for first, retry in (acknowledged_statuses, refused_statuses)
        if first != retry
    ]


run_script(find_violations)
