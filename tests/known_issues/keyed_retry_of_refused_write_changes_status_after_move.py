"""After a move, the keyed retry of a refused write gets 409 instead of its first answer, 400.

The control does not move the tenant.
"""

from harness.cluster import Cluster
from harness.move_support import C, create_tenant_collection, move_tenant
from harness.script import IS_CONTROL, SetupError, run_script


def find_violations():
    with Cluster() as cluster:
        create_tenant_collection(cluster, {"size": 2, "distance": "Dot"}, 2)
        cluster.call(0, "PUT", f"{C}/shards", {"shard_key": "acme", "shards_number": 2})
        points = [{"id": point_id, "vector": [1, 1]} for point_id in range(20)]
        body = {"shard_key": "acme", "points": [*points, {"id": 20, "vector": [1, 1, 1]}]}
        send_upsert = lambda: cluster.send(0, "PUT", f"{C}/points", body, {"Idempotency-Key": "1"})
        if (first_response := send_upsert())[0] != 400:
            raise SetupError(f"{first_response=}")
        if not IS_CONTROL:
            move_tenant(cluster, "acme", [1])
        status, content = send_upsert()
        return [] if status == 400 else [f"the retry of a 400 got {status=}: {content}"]


run_script(find_violations)
