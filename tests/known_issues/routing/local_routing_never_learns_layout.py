"""With `x-raftvec-routing: local`, the leader of a moved tenant's shard refuses its writes.

Case "plain": the leader has not routed a request for the tenant. Case "keyed": it has, but the write
has an `Idempotency-Key`. With --control, the tenant has not moved.
"""

import time

from local_cluster import COLLECTION, IS_CONTROL, LOCAL_ROUTING, Cluster, run_script

DURATION_S = 10


def find_violations():
    with Cluster() as cluster:
        cluster.create_collection({"size": 2, "distance": "Dot"}, shard_count=3)
        tenant = cluster.find_tenant_name(home_shard=1 if IS_CONTROL else 0)
        if not IS_CONTROL:
            cluster.move_tenant(tenant, [1])
        leader = cluster.wait_for_distinct_leaders(3)[1]
        body = {"shard_key": tenant, "points": [{"id": 1, "vector": [1, 0]}]}
        violations = []
        for case, headers in (
            ("plain", LOCAL_ROUTING),
            ("keyed", LOCAL_ROUTING | {"Idempotency-Key": "k"}),
        ):
            end_time = time.monotonic() + DURATION_S
            while time.monotonic() < end_time:
                results = [
                    cluster.send(node, "PUT", f"{COLLECTION}/points", body, headers)
                    for node in cluster.nodes
                ]
                if any(status == 200 for status, _ in results):
                    break
                time.sleep(0.2)
            else:
                violations.append(
                    f"{case}: all nodes refuse the write for {DURATION_S} s; the leader says {results[leader]}"
                )
            cluster.call(leader, "POST", f"{COLLECTION}/points/count", {"shard_key": tenant})
            print(
                f"after case {case} and a count, a write without a key gets",
                cluster.send(leader, "PUT", f"{COLLECTION}/points", body, LOCAL_ROUTING)[0],
            )
        return violations


run_script(find_violations)
