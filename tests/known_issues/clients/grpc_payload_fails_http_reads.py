"""gRPC accepts a payload that HTTP cannot return, so each HTTP read that includes the item gets 504.

The payload has serde_json's reserved key. --control uses an ordinary key.
"""

import json

import grpc
from harness import IS_CONTROL, Cluster, load_grpc_api, pack_vector, run_check

KEY = "ordinary" if IS_CONTROL else "$serde_json::private::RawValue"


def find_violations() -> list[str]:
    api = load_grpc_api()
    with Cluster() as cluster:
        cluster.create_collection("passages", has_tenants=False)
        payload = json.dumps({"metadata": {KEY: "1"}}).encode()
        item = api.Item(
            id=api.ItemId(number=1),
            vectors=[api.Vector(values=pack_vector([1, 0]))],
            payload=payload,
        )
        request = api.WriteRequest(
            target=api.Target(collection="passages"), upsert=api.Upsert(items=[item])
        )
        try:
            api.DataStub(cluster.open_grpc_channel(0)).Write(request)
        except grpc.RpcError as error:
            if error.code() == grpc.StatusCode.INVALID_ARGUMENT:
                return []
            raise
        violations = []
        for route, body in (("scroll", {}), ("query", {"query": [1, 0], "with_payload": True})):
            status, text, _ = cluster.send(1, "POST", f"/collections/passages/points/{route}", body)
            if status != 200:
                violations.append(f"{route} got status={status}: {text[:120]}")
        return violations


run_check(find_violations)
