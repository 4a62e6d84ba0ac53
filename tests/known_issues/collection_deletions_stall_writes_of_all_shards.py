"""Deleting small collections in turn stops the writes of another collection, on all nodes. There is no fault.

Each deleted collection has one item. The purge of the first moves the log into raft-engine's rewrite queue,
as any purge does. Four more are then deleted, a second apart. With --control, only one more is deleted.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.erasure_scenario import start_loaded_cluster
from harness.recovery_support import log
from harness.script import IS_CONTROL, run_script, wait_until

NAMES, INTERVAL_S, MAX_GAP_S = [f"small{index}" for index in range(5)], 1, 2


def find_violations():
    with start_loaded_cluster(NAMES) as (cluster, writer):
        delete_collection = lambda name: cluster.send(0, "DELETE", f"/collections/{name}")[0]
        is_purged = lambda: (cluster.get_status(0) or {}).get("purge", {}).get("is_complete")
        delete_collection(NAMES[0])
        time.sleep(INTERVAL_S)
        wait_until(is_purged, 120, "the end of the first purge")

        start_time, futures = time.monotonic(), []
        with ThreadPoolExecutor(len(NAMES)) as pool:
            for name in NAMES[1:2] if IS_CONTROL else NAMES[1:]:
                futures.append(pool.submit(delete_collection, name))
                time.sleep(INTERVAL_S)
        wait_until(is_purged, 120, "the end of the later purges")
        time.sleep(1)

        end_times = [
            end_time for end_time, _, code in writer.results if end_time > start_time and not code
        ]
        times = sorted([start_time, *end_times, time.monotonic()])
        max_gap_s = round(max(later - earlier for earlier, later in zip(times, times[1:])), 2)
        errors, statuses = (
            writer.summarize_since(start_time)[2],
            [future.result() for future in futures],
        )
        stall_counts = [
            cluster.read_log(node).count("disk is full or stalled") for node in cluster.nodes
        ]
        log(f"{max_gap_s=}, {errors=}, deletion {statuses=}, {stall_counts=}")
        if max_gap_s > MAX_GAP_S:
            return [f"no write was acknowledged for {max_gap_s=}; {errors=}"]
        return []


run_script(find_violations)
