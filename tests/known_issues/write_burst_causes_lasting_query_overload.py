"""A 3 s burst of upserts leaves a shard refusing queries under a load that it sustained before.

Usage: python write_burst_causes_lasting_query_overload.py BINARY FIRST_PORT [--control]

Three nodes with one core each get 55% of their query capacity and 200 writes/s. The burst
replaces existing items, so the shard's size does not change.

--control omits the burst.
"""

import time

from harness.load import Load, PinnedCluster
from harness.script import IS_CONTROL, run_script

ROW_COUNT = 600_000
OBSERVATION_S = 20


def find_violations():
    with PinnedCluster(node_cores=[[0], [1], [2]], proxy_cores=[4, 5]) as cluster:
        cluster.create_shard(ROW_COUNT)
        with Load(cluster, core_index=6, replaced_row_count=ROW_COUNT) as load:
            capacity = load.measure_capacity()
            query_rate, write_rate = 0.55 * capacity, 200
            load.check_baseline(query_rate, write_rate, 4)
            if not IS_CONTROL:
                load.run_phase(query_rate, 40_000, 3, batch_size=500)
            burst_end_time = time.monotonic()
            for _ in range(OBSERVATION_S // 10):
                load.run_phase(query_rate, write_rate, 10)
                print("unlinked vectors:", cluster.get_unlinked_counts())
            end_time = time.monotonic()
        load.print_timeline(burst_end_time, end_time, 10)
        load.print_errors()
        total, last = (
            load.summarize(burst_end_time, end_time),
            load.summarize(end_time - 10, end_time),
        )
    print(
        f"after the burst, {total['failed_query_count']} of {total['query_count']} queries failed"
    )
    if last["failed_query_count"] > 0.01 * last["query_count"]:
        return [
            f"{last['failed_query_count']} of {last['query_count']} queries failed in the last "
            f"10 s of the {end_time - burst_end_time:.0f} s after the burst; expected none"
        ]
    return []


run_script(find_violations)
