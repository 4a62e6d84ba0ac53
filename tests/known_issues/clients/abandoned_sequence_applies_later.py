"""A write below lowest_outstanding_sequence applies later if the newer write went to another shard.

Write 1 (upsert of 20 items in a collection with four shards) waits in a paused node. The client
abandons it, and write 2 (an upsert of one other item) is acknowledged with
lowest_outstanding_sequence=2. The node then resumes. The control has one shard.
"""

import time

import grpc
from harness import IS_CONTROL, Cluster, load_grpc_api, pack_vector, run_check

api = load_grpc_api()


def build_upsert(sequence, item_ids):
    items = [
        api.Item(id=api.ItemId(number=item_id), vectors=[api.Vector(values=pack_vector([1, 2]))])
        for item_id in item_ids
    ]
    write_id = api.WriteId(
        client_id=bytes(range(16)), sequence=sequence, lowest_outstanding_sequence=sequence
    )
    return api.WriteRequest(
        target=api.Target(collection="c"), write_id=write_id, upsert=api.Upsert(items=items)
    )


def find_violations():
    with Cluster() as cluster:
        cluster.create_collection("c", shard_count=1 if IS_CONTROL else 4, has_tenants=False)
        paused_stub, stub = (api.DataStub(cluster.open_grpc_channel(node)) for node in (2, 0))
        paused_stub.Read(api.ReadRequest(target=api.Target(collection="c"), count=api.Count()))
        cluster.pause_process(2)
        time.sleep(0.2)
        first_write = paused_stub.Write.future(build_upsert(1, range(20)), timeout=60)
        time.sleep(2)
        stub.Write(build_upsert(2, [100]), timeout=20)

        def count_first_items():
            return len(cluster.call(0, "POST", "/collections/c/points", {"ids": list(range(20))}))

        assert count_first_items() == 0
        cluster.resume_process(2)
        try:
            first_write.result()
        except grpc.RpcError as error:
            print("write 1:", error.details())
        item_count = count_first_items()
        return (
            [f"{item_count} items of write 1 were stored after write 2 had been acknowledged"]
            if item_count
            else []
        )


run_check(find_violations)
