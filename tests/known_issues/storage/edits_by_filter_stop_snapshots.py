"""Continuous payload edits by filter stop all saves, so a restart replays nearly the whole workload.

The shard has 40 MB. Each edit rewrites it, but adds only a few kB to the log, so the limit on the
snapshot bytes for each log byte is soon reached. The control makes the same changes with upserts.
"""

import time

from storage_cluster import IS_CONTROL, Cluster, get_option, print_event, run_main

ITEM_COUNT, DURATION_S, MAX_RECOVERY_S = 2_000, get_option("duration-s", 50), 5
POINTS = "/collections/passages/points"


def upsert_items(cluster, revision):
    for first_id in range(0, ITEM_COUNT, 100):
        payload = {"text": "x" * 20_000, "revision": revision}
        points = [
            {"id": i, "vector": [1, 2, 3, i], "payload": payload}
            for i in range(first_id, first_id + 100)
        ]
        cluster.call("PUT", POINTS, {"points": points})


def main():
    with Cluster(get_option("node-count", 1)) as cluster:
        cluster.create_collection("passages")
        upsert_items(cluster, 0)
        revision, deadline = 0, time.monotonic() + DURATION_S
        while time.monotonic() < deadline:
            revision += 1
            if IS_CONTROL:
                upsert_items(cluster, revision)
            else:
                cluster.call(
                    "POST",
                    f"{POINTS}/payload?timeout=30",
                    {"filter": {}, "payload": {"revision": revision}},
                )
        print_event(
            f"{revision} revisions; n0 saved {cluster.read_output(0).count('saved a snapshot')} snapshots"
        )
        start_time = time.monotonic()
        cluster.restart_node(0)
        cluster.wait_ready(120)
        recovery_s = time.monotonic() - start_time
        print_event(
            [line for line in cluster.read_output(0).splitlines() if "replica is serving" in line][
                -1
            ]
        )
        message = f"after {DURATION_S} s of writes, the restart took {recovery_s:.1f} s; --recovery-budget-ms is 500"
        return [message] * (recovery_s > MAX_RECOVERY_S)


run_main(main)
