"""While v1 is active, a client with the new model and no vector name reaches v1.

With --control, the collection is created with the name v1, so it has no alias.
"""

import random

from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_script

COLLECTION, RAFTVEC = "/collections/c", "/raftvec/collections/c"
ITEM_COUNT = 100
GENERATION = {"size": 16, "distance": "Cosine"}


def embed(model, id):
    generator = random.Random(f"{model}-{id}")
    return [generator.gauss(0, 1) for _ in range(GENERATION["size"])]


def find_violations():
    with Cluster() as cluster:
        cluster.create_collection("c", vectors={"v1": GENERATION} if IS_CONTROL else GENERATION)
        if not IS_CONTROL:
            cluster.call(0, "POST", f"{RAFTVEC}/rename-generation", {"name": "v1"})
        cluster.call(0, "PUT", f"{RAFTVEC}/generations/v2", GENERATION)
        points = [
            {"id": id, "vector": {name: embed(name, id) for name in ("v1", "v2")}}
            for id in range(ITEM_COUNT)
        ]
        cluster.call(0, "PUT", f"{COLLECTION}/points", {"points": points})
        write_status, _ = cluster.send(
            0, "PUT", f"{COLLECTION}/points", {"points": [points[0] | {"vector": embed("v2", 0)}]}
        )
        return ["an unnamed v2 vector is stored in v1"] if write_status == 200 else []


run_script(find_violations)
