"""Stalled Backup.ReadFile streams are not charged to the memory budget, and abort a nearly full node.

Promise: docs/limits.md, the response to a read counts until it has been sent.
Trigger: 64 streams request 16 chunks of 1 MiB and read none, on a node near its growth limit under
RLIMIT_DATA of 1 GiB. The control opens two streams.
Cause: build_grpc_routes adds the Backup service after the admission layer, and read_file reserves
neither its source's buffer nor its chunks.
Harness: tests/known_issues/clients.
"""

import resource
import time

from harness import IS_CONTROL, Cluster, load_grpc_api, run_check


def find_violations():
    api = load_grpc_api()
    with Cluster(node_count=1, resource_limits={resource.RLIMIT_DATA: 1 << 30}) as cluster:
        cluster.create_collection("c", has_tenants=False)
        admin = api.AdminStub(cluster.open_grpc_channel(0))
        item_ids = iter(range(1000))
        for _ in range(3):
            for item_id in item_ids:
                point = {"id": item_id, "vector": [1, 1], "payload": {"text": "x" * 1_000_000}}
                if cluster.send(0, "PUT", "/collections/c/points", {"points": [point]})[0] == 503:
                    break
            admin.SaveSnapshots(api.SaveSnapshotsRequest())
            time.sleep(2)
        uuid = admin.GetTopology(api.GetTopologyRequest()).collections[0].uuid
        files = cluster.root.glob("n0/snapshots/*/*.data")
        digest, length = max(files, key=lambda path: path.stat().st_size).stem.split("-")
        file_id = api.FileId(hash=bytes.fromhex(digest), length=int(length))
        requests = [api.FileChunk(route=api.ShardRoute(collection_uuid=uuid), file=file_id)]
        requests += [api.FileChunk(requested_bytes=1 << 20)] * 16
        options = [("grpc.http2.bdp_probe", 0)]
        channels = [cluster.open_grpc_channel(0, options) for _ in range(2 if IS_CONTROL else 64)]
        calls = [api.BackupStub(channel).ReadFile(iter(requests)) for channel in channels]
        time.sleep(6)
        print(f"length={length} open_call_count={sum(not call.done() for call in calls)}")
        return [
            f"node {node} exited: {cluster.read_log(node).splitlines()[-2:]}"
            for node in cluster.list_exited_processes()
        ]


run_check(find_violations)
