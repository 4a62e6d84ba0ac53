"""Calls of the gRPC Backup service are not charged to the memory budget, and abort the node.

Promise: docs/limits.md, a request counts four times its size, or is refused with OVERLOADED.
Trigger: 64 concurrent FinishRestore calls of 17 MB (2,000,000 names in removed_tenants),
under RLIMIT_DATA of 1 GiB, on a node
with 250 MB of payloads. The control sends the same names to Data.Write.
Cause: build_grpc_routes adds the Backup service after the admission layer, and
create_backup_service accepts messages of 64 MiB.
Harness: tests/known_issues/clients.
"""

import collections
import resource
import time

from harness import IS_CONTROL, Cluster, load_grpc_api, run_check


def find_violations():
    api = load_grpc_api()
    with Cluster(node_count=1, resource_limits={resource.RLIMIT_DATA: 1 << 30}) as cluster:
        cluster.create_collection("c")
        for item_id in range(250):
            point = {"id": item_id, "vector": [1, 1], "payload": {"text": "x" * 1_000_000}}
            cluster.call(0, "PUT", "/collections/c/points", {"shard_key": "a", "points": [point]})
        names = [str(index) for index in range(2_000_000)]
        message = api.ShardSnapshot(repair=api.ShardRepair(removed_tenants=names))
        method = "Backup/FinishRestore"
        if IS_CONTROL:
            edit = api.PayloadEdit(delete_keys=api.KeyList(keys=names))
            method, message = "Data/Write", api.WriteRequest(edit_payload=edit)
        request = message.SerializeToString()
        channels = [cluster.open_grpc_channel(0) for _ in range(64)]
        calls = [
            channel.stream_stream(f"/raftvec.v1.{method}")(iter([request]), timeout=60)
            for channel in channels
        ]
        print(collections.Counter(call.code().name for call in calls))
        time.sleep(2)
        return [
            f"node {node} exited: {cluster.read_log(node)[-150:]}"
            for node in cluster.list_exited_processes()
        ]


run_check(find_violations)
