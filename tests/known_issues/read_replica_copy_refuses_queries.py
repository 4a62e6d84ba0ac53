"""The planner's copies for read replicas make a busy shard refuse queries.

Usage: python read_replica_copy_refuses_queries.py BINARY FIRST_PORT [--control] [--limited]

Three nodes with one core each get about 80% of their query capacity. The rate has a short peak every
0.7 s, in which some queries wait over 50 ms and none fails. Two empty nodes then join, and the planner
copies the shard to them with default settings.

--control pauses balancing, so the nodes join and nothing is copied.
--limited copies the same bytes under --max-transfer-mbit-s 160 on each receiver.
"""

import sys
import time

from harness.load import COLLECTION, Load, PinnedCluster
from harness.script import IS_CONTROL, SetupError, run_script

ROW_COUNT = 600_000
RECEIVERS = (3, 4)
MAX_COPY_DURATION_S = 50


def is_serving(cluster, node):
    return cluster.get_metrics(node).get(
        f'raftvec_replica_serving{{collection="{COLLECTION}",shard="0"}}'
    )


def run_load_cycle(load, capacity):
    load.run_phase(1.4 * capacity, 200, 0.16)
    load.run_phase(0.62 * capacity, 200, 0.54)


def find_baseline(load):
    """Return the capacity and start time of a baseline with late queries and no failed one."""
    capacity = 0.95 * load.measure_capacity()
    for _ in range(12):
        start_time = time.monotonic()
        for _ in range(6):
            run_load_cycle(load, capacity)
        figures = load.summarize(start_time, time.monotonic())
        if not figures["failed_query_count"] and 68 < figures["token_p99_ms"] < 110:
            load.errors.clear()
            return capacity, start_time
        capacity *= 1 + max(-0.08, min(0.08, (88 - figures["token_p99_ms"]) / 400))
    raise SetupError(f"no stable baseline: {figures}")


def find_violations():
    with PinnedCluster(node_cores=[[0], [1], [2], [3], [7]], proxy_cores=[4, 5]) as cluster:
        cluster.create_shard(ROW_COUNT)
        if IS_CONTROL:
            cluster.check_command(0, "cluster", "pause")
        if "--limited" in sys.argv:
            cluster.options.append("--max-transfer-mbit-s=160")
        with Load(cluster, core_index=6, replaced_row_count=ROW_COUNT) as load:
            capacity, baseline_start_time = find_baseline(load)
            start_time = time.monotonic()
            for node in RECEIVERS:
                cluster.start_node(node)
            while time.monotonic() - start_time < (12 if IS_CONTROL else MAX_COPY_DURATION_S):
                run_load_cycle(load, capacity)
                if is_copied := any(is_serving(cluster, node) for node in RECEIVERS):
                    break
            run_load_cycle(load, capacity)
            end_time = time.monotonic()
        print("baseline:", load.format_interval(baseline_start_time, start_time))
        load.print_timeline(start_time, end_time, 0.7 if end_time - start_time < 10 else 4)
        if load.summarize(baseline_start_time, start_time)["failed_query_count"]:
            raise SetupError("the baseline is not sustained")
        load.print_errors()
        figures = load.summarize(start_time, end_time)
    if is_copied == IS_CONTROL:
        raise SetupError(f"unexpected is_copied={is_copied}")
    print(
        f"{figures['failed_query_count']} of {figures['query_count']} queries failed in {end_time - start_time:.0f} s"
    )
    if figures["failed_query_count"]:
        return ["queries failed while an optional replica was copied; expected none"]
    return []


run_script(find_violations)
