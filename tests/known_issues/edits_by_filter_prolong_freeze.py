"""A move freezes a tenant for a copy of most of its rows if payload edits by filter overlap three rounds.

docs/internals/resharding.md: "The tenant's writes wait for about five commits at the end."
Usage: python SCRIPT BINARY PORT [--control]. The control sends no edits.
"""

import itertools
import random
import time
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_script, wait_until

ROW_COUNT, BATCH_SIZE, GROUP_COUNT, DIMENSION = 60_000, 2_000, 4, 768
EDIT_DURATION_S, MAX_WRITE_GAP_S = 45, 3
PATH, ADMIN_PATH = "/collections/c", "/raftvec/collections/c"
VECTORS = {"size": DIMENSION, "distance": "Cosine"}


def build_vector(point_id):
    return list(random.Random(point_id).randbytes(DIMENSION))


def build_upsert(point_ids):
    points = [
        {"id": i, "vector": build_vector(i), "payload": {"group": i % GROUP_COUNT}}
        for i in point_ids
    ]
    return {"shard_key": "t", "points": points}


def get_layout(cluster):
    return cluster.call(0, "GET", ADMIN_PATH + "/layouts")["tenants"][0]


def edit_payloads(cluster, is_moving):
    deadline = time.monotonic() + (0 if IS_CONTROL else EDIT_DURATION_S)
    for index in itertools.count():
        if time.monotonic() > deadline or not is_moving():
            return
        condition = {"key": "group", "match": {"value": index % GROUP_COUNT}}
        body = {"shard_key": "t", "filter": {"must": [condition]}, "payload": {"tag": index}}
        cluster.send(0, "POST", PATH + "/points/payload", body)
        time.sleep(0.2)


def find_violations():
    with Cluster(node_count=1) as cluster, ThreadPoolExecutor() as executor:
        cluster.create_collection("c", vectors=VECTORS, shard_number=2, sharding_method="custom")
        for first_id in range(0, ROW_COUNT, BATCH_SIZE):
            body = build_upsert(range(first_id, first_id + BATCH_SIZE))
            cluster.call(0, "PUT", PATH + "/points", body)
        target = 1 - get_layout(cluster)["shard_indexes"][0]
        body = {"shard_key": "t", "shard_indexes": [target]}
        cluster.call(0, "POST", ADMIN_PATH + "/move-tenant", body)
        is_moving = lambda: get_layout(cluster)["move"]["state"] != "finished"
        executor.submit(edit_payloads, cluster, is_moving)
        start_time = time.monotonic()
        success_times, errors = [start_time], []

        def write_and_check_move():
            has_finished = not is_moving()
            status, content = cluster.send(0, "PUT", PATH + "/points", build_upsert([0]))
            if status == 200:
                success_times.append(time.monotonic())
            else:
                errors.append((status, content))
            return has_finished and status == 200

        wait_until(write_and_check_move, 150, "the end of the move")
        gap_s = max(later - earlier for earlier, later in itertools.pairwise(success_times))
        move_s = time.monotonic() - start_time
        print(
            *(line for line in cluster.read_log(0).splitlines() if "resharding" in line), sep="\n"
        )
        print(f"{move_s=:.1f} {gap_s=:.1f} error_count={len(errors)}")
    if errors or gap_s > MAX_WRITE_GAP_S:
        return [f"no write succeeded for {gap_s=:.1f}: {errors[:1]}"]
    return []


run_script(find_violations)
