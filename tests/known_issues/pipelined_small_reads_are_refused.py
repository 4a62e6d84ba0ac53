"""A full node with 512 MiB refuses small reads of its only client, which reads all responses.

The client sends 3,000 concurrent gets of one id on one channel, during a pause of the node.
`--control` sends 100.
"""

import os
import signal
import time
from collections import Counter

from harness.cluster import Cluster
from harness.grpc_api import load_grpc_api, open_grpc_channel
from harness.script import IS_CONTROL, SetupError, run_script

CALL_COUNT = 100 if IS_CONTROL else 3000
# The memory limit assumes the thread count of a machine with four cores.
CORE_LIST = ",".join(map(str, sorted(os.sched_getaffinity(0))[:4]))
LAUNCHER = ["taskset", "-c", CORE_LIST, "prlimit", f"--data={512 << 20}"]


def fill_memory(cluster):
    """Add payloads of 1 MB until three are refused."""
    cluster.create_collection("filler")
    point_count = refusal_count = 0
    while refusal_count < 3:
        point = {"id": point_count, "vector": [1, 1], "payload": {"t": "x" * 1_000_000}}
        if cluster.send(0, "PUT", "/collections/filler/points", {"points": [point]})[0] == 200:
            point_count += 1
            if point_count == 10_000:
                raise SetupError(f"the memory is not full at {point_count=}")
        else:
            refusal_count += 1
            time.sleep(2)


def find_violations():
    api, counts = load_grpc_api(), Counter()
    with Cluster(node_count=1, launcher=LAUNCHER) as cluster:
        cluster.create_collection("c")
        cluster.upsert_points("c", [1])
        fill_memory(cluster)
        stub = api.DataStub(open_grpc_channel(0))
        get = api.Get(ids=[api.ItemId(number=1)])
        request = api.ReadRequest(target=api.Target(collection="c"), get=get)
        stub.Read(request)
        for _ in range(5):
            cluster.signal_node(0, signal.SIGSTOP)
            calls = [stub.Read.future(request, timeout=30) for _ in range(CALL_COUNT)]
            cluster.signal_node(0, signal.SIGCONT)
            counts.update(call.code().name for call in calls)
        return [f"{count} reads got {code}" for code, count in counts.items() if code != "OK"]


run_script(find_violations)
