"""A count with a `nested` filter keeps a core busy long after its timeout.

Promise: docs/reference/guarantees.md, Limits: "A read stops at its deadline."
Trigger: one point has an array of 100,000 objects, and the nested filter has 2,000 conditions.
Cause: the conditions on an array's elements never check the deadline.
`--control` stores the same objects as 1,000 points.
"""

import time

import psutil

from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_script

ELEMENT_COUNT, CONDITION_COUNT = 100_000, 2_000
MEASUREMENT_DURATION_S = 5


def measure_cpu_time_s(cluster):
    processes = [psutil.Process(process.pid) for process in cluster.processes.values()]
    return sum(sum(process.cpu_times()[:2]) for process in processes)


def find_violations() -> list[str]:
    with Cluster() as cluster:
        cluster.create_collection("c")
        point_count = 1_000 if IS_CONTROL else 1
        payload = {"a": [{"x": 1}] * (ELEMENT_COUNT // point_count)}
        points = [{"id": i, "vector": [1, 1], "payload": payload} for i in range(point_count)]
        cluster.call(0, "PUT", "/collections/c/points", {"points": points})
        conditions = [{"key": f"k{i}", "match": {"value": 1}} for i in range(CONDITION_COUNT)]
        body = {"filter": {"must": [{"nested": {"key": "a", "filter": {"should": conditions}}}]}}
        start_time = time.monotonic()
        status, content = cluster.send(0, "POST", "/collections/c/points/count?timeout=1", body)
        print(f"{status=} after {time.monotonic() - start_time:.1f} s: {content!s:.200}")
        time.sleep(2)
        start_cpu_time_s = measure_cpu_time_s(cluster)
        time.sleep(MEASUREMENT_DURATION_S)
        cpu_time_s = measure_cpu_time_s(cluster) - start_cpu_time_s
        print(f"{cpu_time_s=:.2f} from 2 s to 7 s after the response")
        return [f"the read still runs: {cpu_time_s=:.2f}"] if cpu_time_s > 1 else []


run_script(find_violations)
