"""MMR queries run long after their timeout, and another tenant's upserts wait for all of them.

Each query selects 1,000 of 1,000 candidates. The node has one core. With --control, the same queries
have no MMR.
"""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_script

DIMENSION, ITEM_COUNT, UPSERT_ITEM_COUNT = 3_072, 1_000, 10
QUERY_COUNT, QUERY_INTERVAL_S, TIMEOUT_S, MAX_DURATION_S = 40, 0.05, 2, 5
GENERATOR = random.Random(1)


def draw_vector():
    return [round(GENERATOR.random(), 3) for _ in range(DIMENSION)]


def build_upsert(tenant, first_id):
    point_ids = range(first_id, first_id + UPSERT_ITEM_COUNT)
    points = [{"id": point_id, "vector": draw_vector()} for point_id in point_ids]
    return {"shard_key": tenant, "points": points}


def find_violations():
    launcher = ["taskset", "-c", str(min(os.sched_getaffinity(0)))]
    with Cluster(node_count=1, launcher=launcher) as cluster:
        vectors = {"size": DIMENSION, "distance": "Cosine"}
        cluster.create_collection("c", vectors=vectors, sharding_method="custom")
        for first_id in range(0, ITEM_COUNT, UPSERT_ITEM_COUNT):
            cluster.call(0, "PUT", "/collections/c/points", build_upsert("searcher", first_id))
        query = {"nearest": draw_vector()} | ({} if IS_CONTROL else {"mmr": {}})
        query_body = {"shard_key": "searcher", "query": query, "limit": ITEM_COUNT}
        upsert_body = build_upsert("other", 0)

        def time_request(method, route, body):
            start_time = time.monotonic()
            path = f"/collections/c/{route}?timeout={TIMEOUT_S}"
            status, _ = cluster.send(0, method, path, body, timeout_s=150)
            return round(time.monotonic() - start_time, 2), status

        print("one query alone:", time_request("POST", "points/query", query_body))
        print("the upsert alone:", time_request("PUT", "points", upsert_body))
        with ThreadPoolExecutor(QUERY_COUNT) as executor:
            futures = []
            for _ in range(QUERY_COUNT):
                futures.append(executor.submit(time_request, "POST", "points/query", query_body))
                time.sleep(QUERY_INTERVAL_S)
            upsert_result = time_request("PUT", "points", upsert_body)
            query_results = [future.result() for future in futures]
        print("statuses of the queries:", sorted({status for _, status in query_results}))
        results = {
            "the slowest query": max(query_results),
            "the other tenant's upsert": upsert_result,
        }
        print(results)
        return [
            f"with {TIMEOUT_S=}, {name} gets {status} after {duration_s} s"
            for name, (duration_s, status) in results.items()
            if duration_s > MAX_DURATION_S
        ]


run_script(find_violations)
