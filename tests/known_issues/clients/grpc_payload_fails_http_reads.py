"""A stored payload with serde_json's reserved key fails each HTTP read of its item with 504.

Routers refuse the key, but earlier releases have stored it. The script stores it with a routed gRPC write.
--control uses an ordinary key.
"""

import json

from harness import IS_CONTROL, Cluster, load_grpc_api, pack_vector, run_check

KEY = "ordinary" if IS_CONTROL else "$serde_json::private::RawValue"


def find_violations() -> list[str]:
    api = load_grpc_api()
    with Cluster(node_count=1) as cluster:
        cluster.create_collection("passages", has_tenants=False)
        payload = json.dumps({"metadata": {KEY: "1"}}).encode()
        item = api.Item(
            id=api.ItemId(number=1),
            vectors=[api.Vector(values=pack_vector([1, 0]))],
            payload=payload,
        )
        channel = cluster.open_grpc_channel(0)
        topology = api.AdminStub(channel).GetTopology(api.GetTopologyRequest(linearizable=True))
        route = api.ShardRoute(collection_uuid=topology.collections[0].uuid)
        request = api.WriteRequest(
            target=api.Target(collection="passages", route=route), upsert=api.Upsert(items=[item])
        )
        # This write waits for the shard's leader.
        cluster.call(0, "POST", "/collections/passages/points/delete", {"points": [1]})
        api.DataStub(channel).Write(request)
        violations = []
        for route, body in (("scroll", {}), ("query", {"query": [1, 0], "with_payload": True})):
            status, text, _ = cluster.send(0, "POST", f"/collections/passages/points/{route}", body)
            if status != 200:
                violations.append(f"{route} got status={status}: {text[:120]}")
        return violations


run_check(find_violations)
