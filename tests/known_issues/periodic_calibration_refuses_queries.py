"""Under a constant load and without a fault, a shard refuses queries once its calibration is due.

Usage: python periodic_calibration_refuses_queries.py BINARY FIRST_PORT [--control]

Three nodes with one core each get 30% of their query capacity, and replacements at a constant rate.
A calibration starts when the added and deleted rows reach 35 to 50% of the graph, that is, after
0.175 to 0.25 times ROW_COUNT replacements. --control sends the same rates, and stops before that count.
"""

from harness.load import Load, PinnedCluster
from harness.script import IS_CONTROL, run_script

ROW_COUNT = 300_000
# The load is near saturation, so a disturbance of the machine can fail a few queries.
MAX_FAILED_FRACTION = 0.02


def find_violations():
    replaced_fraction = 0.17 if IS_CONTROL else 0.38
    with PinnedCluster(node_cores=[[0], [1], [2]], proxy_cores=[4, 5]) as cluster:
        cluster.create_shard(ROW_COUNT)
        with Load(cluster, core_index=6, replaced_row_count=ROW_COUNT) as load:
            capacity = load.measure_capacity()
            query_rate, write_rate = 0.3 * capacity, 0.13 * capacity
            load.check_baseline(query_rate, write_rate, 4)
            duration_s = min(180, replaced_fraction * ROW_COUNT / write_rate)
            start_time, end_time = load.run_phase(query_rate, write_rate, duration_s)
            print("unlinked or uncalibrated vectors:", cluster.get_unlinked_counts())
        load.print_timeline(start_time, end_time, 5)
        load.print_errors()
        figures = load.summarize(start_time, end_time)
    print(f"{figures['failed_query_count']} of {figures['query_count']} queries failed")
    if figures["failed_query_count"] > MAX_FAILED_FRACTION * figures["query_count"]:
        return [
            "queries failed under a constant load that the shard sustained at first; expected none"
        ]
    return []


run_script(find_violations)
