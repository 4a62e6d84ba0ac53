"""After force-rejoin, the retry of a keyed activation applies again on the overridden shard.

That shard has regained the later deactivation, but not the activation's result. It then refuses
upserts without the generation. `--control` restarts the shard's node with its disk.
"""

import shutil

from harness.cluster import Cluster, get_node_number
from harness.script import IS_CONTROL, run_script, wait_until

ROUTES = "/raftvec/collections/items"
VECTOR_SPEC = {"size": 2, "distance": "Dot"}


def find_violations():
    with Cluster() as cluster:
        cluster.create_collection(
            "items", vectors={"v1": VECTOR_SPEC}, shard_number=3, replication_factor=1
        )
        cluster.call(0, "PUT", f"{ROUTES}/generations/v2", VECTOR_SPEC)
        activation = "POST", f"{ROUTES}/generations/v2/activate", {}, {"Idempotency-Key": "key"}
        cluster.call(0, *activation)
        cluster.call(0, "POST", f"{ROUTES}/generations/v2/deactivate", {})
        node = next(
            get_node_number(status)
            for status in cluster.get_status(0)["nodes"]
            if any(replica.get("shard_index") == 1 for replica in status["replicas"])
        )
        cluster.kill_node(node)
        if not IS_CONTROL:
            shutil.rmtree(cluster.get_data_directory(node))
        cluster.start_node(node)

        def override_shard():
            arguments = ["cluster", "force-rejoin", "--collection=items", "--accept-data-loss"]
            if not IS_CONTROL:
                cluster.run_command(node, *arguments)
            return cluster.send(0, "GET", f"{ROUTES}/layouts")[0] == 200

        wait_until(override_shard, description="the shard's recovery")
        points = [{"id": point_id, "vector": {"v1": [1, 0]}} for point_id in range(30)]
        upsert = "PUT", "/collections/items/points", {"points": points}
        cluster.call(0, "POST", "/collections/items/points/count", {})
        responses = {"retry": cluster.send(0, *activation), "upsert": cluster.send(0, *upsert)}
        return [
            f"the {name} got {status=}: {content}"
            for name, (status, content) in responses.items()
            if status != 200
        ]


run_script(find_violations)
