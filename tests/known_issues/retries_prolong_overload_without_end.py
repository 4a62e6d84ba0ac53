"""After a burst of 1 s, callers that retry each 429 keep a node overloaded at 60% of its capacity.

The capacity is that of 32 callers that wait for each answer, so the result needs cores of a steady
speed. With --control, no caller retries.
"""

import asyncio

import psutil

from harness.open_loop_load import QueryLoad, create_single_core_cluster, load_collection
from harness.script import IS_CONTROL, run_script

BURST_FACTOR, BURST_S, LOAD_FACTOR, DURATION_S, FINAL_PERIOD_S = 5, 1, 0.6, 25, 5
RETRY_DELAY_S = None if IS_CONTROL else 0.01


async def run_load(node_process):
    load = QueryLoad()
    await load.measure_capacity()
    capacity_per_s = await load.measure_capacity()
    load.reset_counts()
    await load.start_callers(BURST_FACTOR * capacity_per_s, BURST_S, RETRY_DELAY_S)
    initial_backlog_count, own_process = len(load.tasks), psutil.Process()
    node_process.cpu_percent(), own_process.cpu_percent()
    await load.start_callers(LOAD_FACTOR * capacity_per_s, DURATION_S, RETRY_DELAY_S)
    print(f"CPU: node {node_process.cpu_percent()}%, callers {own_process.cpu_percent()}%")
    seconds = range(BURST_S + DURATION_S - FINAL_PERIOD_S, BURST_S + DURATION_S)
    answer_share = sum(load.list_counts(200, seconds)) / FINAL_PERIOD_S / capacity_per_s
    refusal_counts, backlog_count = load.list_counts(429, seconds), len(load.tasks)
    message = (
        f"{DURATION_S} s after the burst: {backlog_count} callers wait ({initial_backlog_count} at"
        f" first), the answers are {answer_share:.0%} of {capacity_per_s=:.0f}, {refusal_counts=}"
    )
    print(message)
    return [message] if backlog_count > capacity_per_s and any(refusal_counts) else []


def find_violations():
    with create_single_core_cluster() as cluster:
        load_collection(cluster)
        return asyncio.run(run_load(psutil.Process(cluster.processes[0].pid)))


run_script(find_violations)
