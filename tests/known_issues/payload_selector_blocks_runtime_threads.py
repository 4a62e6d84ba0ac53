"""Queries with a long `with_payload` list block all runtime threads of a node, past their timeout.

Earlier queries of the same class have hit a small item, so these run on the runtime's threads.
With --control, the list has one key.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import Cluster
from harness.memory_support import log, send_json
from harness.script import IS_CONTROL, run_script

KEY_COUNT, ELEMENT_COUNT, CLIENT_COUNT = 1900, 500_000, 4
MAX_DURATION_S = 3


def find_violations():
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:2]))
    with Cluster(launcher=["taskset", "-c", cores]) as cluster, ThreadPoolExecutor() as executor:
        cluster.create_collection("c")
        points = [{"id": 1, "vector": [1, 0], "payload": {"a": [0]}}]
        points += [{"id": 2, "vector": [0, 1], "payload": {"a": [0] * ELEMENT_COUNT}}]
        assert send_json(0, "PUT", "/collections/c/points", {"points": points})[0] == 200
        keys = ["a[].x"] * (1 if IS_CONTROL else KEY_COUNT)

        def run_query(vector):
            body, start_time = {"query": vector, "limit": 1, "with_payload": keys}, time.monotonic()
            path, headers = "/collections/c/points/query?timeout=1", {"x-raftvec-routing": "local"}
            status, _ = send_json(0, "POST", path, body, headers, timeout_s=120)
            return status, round(time.monotonic() - start_time, 1)

        for _ in range(50):
            run_query([1, 0])
        queries = [executor.submit(run_query, [0, 1]) for _ in range(CLIENT_COUNT)]
        time.sleep(0.5)
        start_time = time.monotonic()
        cluster.send(0, "GET", "/livez", timeout_s=120)
        probe_duration_s = time.monotonic() - start_time
        results = [query.result() for query in queries]
        log(f"{probe_duration_s=:.1f}; status and duration of the queries: {results}")
        violations = []
        if probe_duration_s > MAX_DURATION_S:
            violations.append(f"/livez took {probe_duration_s:.1f} s")
        if max(duration_s for _, duration_s in results) > MAX_DURATION_S:
            violations.append(f"queries with timeout=1 ended as {results}")
        return violations


run_script(find_violations)
