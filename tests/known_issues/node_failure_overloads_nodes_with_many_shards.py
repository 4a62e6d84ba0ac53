"""With 1,000 idle shards on nodes of one core, a node's failure leaves the catalog without a leader.

A group with an unreachable member does not quiesce, and that many active groups need more than a core.
`--control` creates 100 shards.
"""

import os
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, poll_until, run_script

SHARD_COUNT = 100 if IS_CONTROL else 1000
SAMPLE_COUNT = 15


def find_violations():
    with Cluster() as cluster:
        body = {"vectors": {"size": 2, "distance": "Dot"}, "shard_number": SHARD_COUNT}
        request = ("PUT", "/collections/items", body, {"Idempotency-Key": "creation"})
        assert poll_until(lambda: cluster.send(0, *request)[0] == 200, 120)
        cores = sorted(os.sched_getaffinity(0))
        for node in (0, 1):
            for thread_id in os.listdir(f"/proc/{cluster.processes[node].pid}/task"):
                os.sched_setaffinity(int(thread_id), [cores[node]])
        time.sleep(10)
        cluster.kill_node(2)
        time.sleep(30)
        failed_count = 0
        for _ in range(SAMPLE_COUNT):
            failed_count += cluster.send(0, "GET", "/collections")[0] != 200
            time.sleep(1)
        message = f"{failed_count} of {SAMPLE_COUNT} catalog reads fail 30 s after the failure"
        return [message] if failed_count else []


run_script(find_violations)
