"""A follower that returns with an empty disk receives the log without pacing, if no write failed on it.

Steps: write 10 MB with `--max-transfer-mbit-s 8`, restart one follower with an empty disk, and time its
recovery. `--control` sends one write while the follower is down, which makes the leader pace it.
"""

import time

from cluster_harness import IS_CONTROL, Cluster, run_main

NODES = [0, 1, 2]
LIMIT_MBIT_S, ITEM_COUNT, PAYLOAD_BYTES = 8, 100, 100_000


def run_scenario():
    options = [f"--max-transfer-mbit-s={LIMIT_MBIT_S}", "--recovery-budget-ms=60000"]
    with Cluster(options=options) as cluster:
        cluster.initialize_cluster(NODES)
        cluster.create_collection(0, "items", replication_factor=3)
        (leader, follower, _), _ = cluster.wait_for_placement(0, "items", 3)
        for point_id in range(ITEM_COUNT):
            point = {
                "id": point_id,
                "vector": [point_id, 1],
                "payload": {"text": "x" * PAYLOAD_BYTES},
            }
            cluster.call(leader, "PUT", "/collections/items/points", {"points": [point]})
        time.sleep(0.3)
        cluster.kill_node(follower)
        if IS_CONTROL:
            cluster.check_upsert(leader, "items", [ITEM_COUNT])
        cluster.delete_disk(follower)
        start_time = time.monotonic()
        cluster.start_node(follower)
        cluster.wait_until_ready([follower])
        duration_s = time.monotonic() - start_time
        rate_mbit_s = ITEM_COUNT * PAYLOAD_BYTES * 8e-6 / duration_s
        summary = f"the follower received 10 MB in {duration_s:.2f} s: {rate_mbit_s:.0f} Mbit/s at a limit of {LIMIT_MBIT_S}"
        print(summary)
        return [summary] if rate_mbit_s > 2 * LIMIT_MBIT_S else []


run_main(run_scenario)
