"""While one of three nodes is cut off from its peers, a proxy fails queries that need several reads.

The queries have a text filter, which takes over 10 ms on each shard, so their hedges are refused.
With --control, that node is killed instead. It needs root, for a network namespace and nftables.
"""

import random
import time

from harness.routing_support import PartitionedCluster, enter_network_namespace, start_proxy
from harness.script import IS_CONTROL, SetupError, run_script

CUT_OFF_NODE, PROXY = 2, 3
SHARD_COUNT, ITEM_COUNT, UPSERT_ITEM_COUNT, WORD_COUNT = 8, 64_000, 4_000, 30
SETTLING_S, REPETITION_COUNT, MAX_BASELINE_S = 5, 3, 2.0
FILTER = {"must": [{"key": "text", "match": {"text": "w1 w2"}}]}
REQUESTS = {
    "page 17": ("query", {"query": [1, 1], "filter": FILTER, "offset": 160}),
    "batch of 10": (
        "query/batch",
        {"searches": [{"query": [1, index], "filter": FILTER} for index in range(10)]},
    ),
}


def load_items(cluster):
    generator, words = random.Random(1), [f"w{index}" for index in range(500)]
    for first_id in range(0, ITEM_COUNT, UPSERT_ITEM_COUNT):
        points = [
            {
                "id": point_id,
                "vector": [generator.random(), generator.random()],
                "payload": {"text": " ".join(generator.choices(words, k=WORD_COUNT))},
            }
            for point_id in range(first_id, first_id + UPSERT_ITEM_COUNT)
        ]
        cluster.call(0, "PUT", "/collections/c/points", {"points": points})


def time_requests(cluster):
    """Return (name, status, duration_s, body) for each repetition of each request."""
    results = []
    for name, (route, body) in REQUESTS.items():
        for _ in range(REPETITION_COUNT):
            start_time = time.monotonic()
            status, content = cluster.send(PROXY, "POST", f"/collections/c/points/{route}", body)
            results.append((name, status, round(time.monotonic() - start_time, 2), content))
    print([result[:3] for result in results])
    return results


def find_violations():
    with PartitionedCluster([CUT_OFF_NODE]) as cluster:
        cluster.create_collection("c", shard_number=SHARD_COUNT)
        load_items(cluster)
        start_proxy(cluster, PROXY)
        baseline = time_requests(cluster)
        if any(
            status != 200 or duration_s > MAX_BASELINE_S for _, status, duration_s, _ in baseline
        ):
            raise SetupError(f"without a fault, a request fails or exceeds {MAX_BASELINE_S=}")
        if IS_CONTROL:
            cluster.kill_node(CUT_OFF_NODE)
        else:
            cluster.cut_off_minority()
        time.sleep(SETTLING_S)
        cluster.call(0, "POST", "/collections/c/points/count", {})
        return [
            f"{name} gets {status} after {duration_s} s: {content}"
            for name, status, duration_s, content in time_requests(cluster)
            if status != 200
        ]


enter_network_namespace()
run_script(find_violations)
