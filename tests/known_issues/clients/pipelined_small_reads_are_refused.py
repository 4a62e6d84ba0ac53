"""A full node with 512 MiB refuses small reads of its only client, which reads all responses.

The client sends 3,000 concurrent gets of one id on one channel, during a pause of the node.
`--control` sends 100.
"""

import signal
from collections import Counter

from harness import IS_CONTROL, load_grpc_api, run_check
from memory_harness import LimitedCluster

CALL_COUNT = 100 if IS_CONTROL else 3000


def find_violations():
    api, counts = load_grpc_api(), Counter()
    with LimitedCluster(512, node_count=1) as cluster:
        cluster.create_collection("c", has_tenants=False)
        cluster.call(0, "PUT", "/collections/c/points", {"points": [{"id": 1, "vector": [1, 1]}]})
        cluster.fill_memory()
        stub = api.DataStub(cluster.open_grpc_channel(0))
        get = api.Get(ids=[api.ItemId(number=1)])
        request = api.ReadRequest(target=api.Target(collection="c"), get=get)
        stub.Read(request)
        for _ in range(5):
            cluster.processes[0].send_signal(signal.SIGSTOP)
            calls = [stub.Read.future(request, timeout=30) for _ in range(CALL_COUNT)]
            cluster.processes[0].send_signal(signal.SIGCONT)
            counts.update(call.code().name for call in calls)
        return [f"{count} reads got {code}" for code, count in counts.items() if code != "OK"]


run_check(find_violations)
