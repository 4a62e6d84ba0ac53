"""After a power loss on all nodes, ready nodes refuse queries at a rate that they sustained before.

Usage: python queries_refused_after_full_restart.py BINARY FIRST_PORT [--control] [--warm]

Three nodes with one core each get 70% of their query capacity. No request is sent during the
outage, so there is no backlog of retries: the load resumes once every node is ready.

--control leaves the nodes idle for 3 s after the restart, in which they load their vectors.
--warm keeps the page cache and the markers, as after a crash of the processes.
"""

import sys
import time

from harness.load import COLLECTION_PATH, PROXY, Load, PinnedCluster
from harness.script import IS_CONTROL, run_script, wait_until

ROW_COUNT = 400_000
RESTART_COUNT = 3


def find_violations():
    with PinnedCluster(node_cores=[[0], [1], [2]], proxy_cores=[4, 5]) as cluster:
        cluster.create_shard(ROW_COUNT)
        with Load(cluster, core_index=6, replaced_row_count=ROW_COUNT) as load:
            query_rate, failed_counts = 0.7 * load.measure_capacity(), []
            load.check_baseline(query_rate, 200, 4)
            for _ in range(RESTART_COUNT):
                load.run_phase(0, 0, 0.3)
                for node in range(3):
                    cluster.kill_node(node)
                for node in range(3) if "--warm" not in sys.argv else ():
                    cluster.evict_node_files(node)
                for node in range(3):
                    cluster.start_node(node)
                cluster.wait_until_ready(cluster.nodes, "/readyz")
                wait_until(lambda: cluster.send(PROXY, "GET", COLLECTION_PATH)[0] == 200)
                if IS_CONTROL:
                    time.sleep(3)
                start_time, end_time = load.run_phase(query_rate, 200, 7)
                load.run_phase(0, 0, 1)
                load.print_timeline(start_time, end_time)
                figures = load.summarize(start_time, end_time)
                print(f"{figures['failed_query_count']} of {figures['query_count']} queries failed")
                failed_counts.append(figures["failed_query_count"])
        load.print_errors()
    if sum(count > 0 for count in failed_counts) > RESTART_COUNT // 2:
        return [
            f"failed queries after each restart, with every node ready: {failed_counts}; expected none"
        ]
    return []


run_script(find_violations)
