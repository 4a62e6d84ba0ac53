"""Without a tenant-limited key, a write id deduplicates across tenants, and a write is acknowledged but lost.

One gRPC client numbers each tenant's writes from 1, with a key for all tenants. --control sends the same requests
with a key that lists both tenants.
"""

import os

from harness import IS_CONTROL, Cluster, load_grpc_api, pack_vector, run_check

TENANTS = ["acme", "globex"]


def find_violations() -> list[str]:
    api = load_grpc_api()
    permissions = {"role": "read-write"} | ({"tenants": TENANTS} if IS_CONTROL else {})
    with Cluster(keys={"writer-key": permissions}) as cluster:
        cluster.create_collection("passages")
        stub = api.DataStub(cluster.open_grpc_channel(0))
        write_id = api.WriteId(client_id=os.urandom(16), sequence=1, lowest_outstanding_sequence=1)
        item = api.Item(id=api.ItemId(number=1), vectors=[api.Vector(values=pack_vector([1, 0]))])
        violations = []
        for tenant in TENANTS:
            target = api.Target(collection="passages", tenant=tenant)
            request = api.WriteRequest(
                target=target, write_id=write_id, upsert=api.Upsert(items=[item])
            )
            affected_count = stub.Write(
                request, metadata=[("api-key", "writer-key")]
            ).affected_count
            item_count = cluster.call(
                0, "POST", "/collections/passages/points/count", {"shard_key": tenant}
            )["count"]
            if item_count != 1:
                violations.append(
                    f"tenant={tenant}: acknowledged with affected_count={affected_count}, but item_count={item_count}"
                )
        return violations


run_check(find_violations)
