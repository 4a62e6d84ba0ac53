"""Below cluster version 3, the keyed retry of an acknowledged batch gets 400 after an activation.

Promise: docs/http-api.md: a retry with the same Idempotency-Key gets the first answer.
Trigger: the batch spans two shards, and only one of its items has the generation that is then activated.
Cause: the router checks the batch first, and no shard of 0.2.0 can decode `RecordRefusal` (journal 1067).
--control finishes the upgrade first.
"""

import os

from operator_cluster import BINARY, IS_CONTROL, Cluster, run_check, wait_until

COLLECTION, EXTENSION = "/collections/c", "/raftvec/collections/c"
SPEC = {"size": 2, "distance": "Dot"}


def find_problems() -> list[str]:
    with Cluster(binary=os.environ["RAFTVEC_VERSION_2_BINARY"]) as cluster:
        cluster.wait_for_version(2)
        for node in cluster.nodes if IS_CONTROL else cluster.nodes[:-1]:
            cluster.stop_node(node)
            cluster.start_node(node, BINARY)
            cluster.wait_ready()
        cluster.wait_for_version(3 if IS_CONTROL else 2)
        body = {"vectors": {"v1": SPEC}, "shard_number": 2}
        wait_until(lambda: cluster.send(0, "PUT", COLLECTION, body)[0] == 200)
        cluster.call("PUT", f"{EXTENSION}/generations/v2", SPEC)
        vectors = [{"v1": [1, 0], "v2": [2, 0]}, *19 * [{"v1": [1, 0]}]]
        points = [{"id": item_id, "vector": vector} for item_id, vector in enumerate(vectors)]
        upsert = ("PUT", f"{COLLECTION}/points", {"points": points}, {"Idempotency-Key": "batch"})
        cluster.call(*upsert)
        page = cluster.call("POST", f"{EXTENSION}/generations/v2/missing", {"limit": 100})
        backfill = [
            {"id": point["id"], "version": point["version"], "vector": {"v2": [2, 0]}}
            for point in page["points"]
        ]
        cluster.call("POST", f"{EXTENSION}/backfill", {"points": backfill})
        cluster.call("POST", f"{EXTENSION}/generations/v2/activate")
        status, response = cluster.send(0, *upsert)
        assert status in (200, 400), (status, response)
        return [] if status == 200 else [f"the retry of an acknowledged batch gets {response}"]


run_check(find_problems)
