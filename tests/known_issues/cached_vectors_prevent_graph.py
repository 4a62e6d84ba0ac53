"""A tenant of over 500,000 rows never gets its graph on a node that has the memory for it.

The node has over 1.5 times what must be in memory (docs/guides/sizing.md). Evictable vectors fill it to
75% of the growth limit, and the graph's reservation does not evict them. With --control, the generation
is `on_disk`, so no vector stays in memory.
"""

import time

from harness.bulk import get_memory_mib, get_metrics, log, upsert_rows
from harness.cluster import Cluster
from harness.script import IS_CONTROL, SetupError, poll_until, run_script

ROW_COUNT, DIMENSION, BATCH_ROW_COUNT, MEMORY_LIMIT_MIB = 520_000, 128, 1000, 700
PROGRESS_TIMEOUT_S = 60
PATH = "/collections/passages"


def get_unlinked_count(cluster):
    name = 'raftvec_replica_unlinked_vectors{collection="passages",shard="0"}'
    return get_metrics(cluster, 0)[name]


def find_violations():
    with Cluster(1, 1, [f"--memory-limit-mib={MEMORY_LIMIT_MIB}"]) as cluster:
        config = {"size": DIMENSION, "distance": "Cosine", "on_disk": IS_CONTROL}
        cluster.create_collection("passages", vectors=config, replication_factor=1)
        for first_id in range(0, ROW_COUNT, BATCH_ROW_COUNT):
            ids = range(first_id, first_id + BATCH_ROW_COUNT)
            if not poll_until(lambda: upsert_rows(0, "passages", ids, DIMENSION)[0] == 200, 30):
                raise SetupError(f"the upsert of {first_id=} is refused")

        def is_graph_being_built():
            # Each write makes the index try again.
            upsert_rows(0, "passages", [0], DIMENSION)
            time.sleep(1)
            return get_unlinked_count(cluster) < ROW_COUNT * 0.8

        has_progress = poll_until(is_graph_being_built, PROGRESS_TIMEOUT_S)
        status, unlinked_count = cluster.call(0, "GET", PATH)["status"], get_unlinked_count(cluster)
        log(f"{status=}, {unlinked_count=:.0f}, used_mib={get_memory_mib(cluster, 0)}")
        if has_progress:
            return []
        return [
            f"no graph is being built after {PROGRESS_TIMEOUT_S=}: {status=}, {unlinked_count=:.0f}"
        ]


run_script(find_violations)
