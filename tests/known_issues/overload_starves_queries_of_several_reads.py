"""An overloaded node answers a far smaller share of `recommend` queries than of plain ones.

Each `recommend` has 30 ids, and is refused after some of its reads have run. With --control, it has
30 vectors instead, and so needs one read.
"""

import asyncio

from harness.open_loop_load import (
    QueryLoad,
    create_single_core_cluster,
    draw_vector,
    load_collection,
)
from harness.script import IS_CONTROL, SetupError, run_script

EXAMPLE_COUNT, LOAD_FACTOR, PROBE_RATE_PER_S = 30, 2, 15
RAMP_UP_S, DURATION_S, MIN_SHARE_RATIO = 2, 10, 0.5


def compute_answered_share(load):
    answer_count = sum(count for (_, status), count in load.counts.items() if status == 200)
    return answer_count / load.counts.total()


async def measure_shares():
    """Return the answered shares of the plain queries and of the probes."""
    examples = [draw_vector() if IS_CONTROL else point_id for point_id in range(EXAMPLE_COUNT)]
    plain_load, probe_load = QueryLoad(), QueryLoad(query={"recommend": {"positive": examples}})
    await plain_load.measure_capacity()
    rate_per_s = LOAD_FACTOR * await plain_load.measure_capacity()
    await plain_load.start_callers(rate_per_s, RAMP_UP_S)
    plain_load.reset_counts()
    await asyncio.gather(
        plain_load.start_callers(rate_per_s, DURATION_S),
        probe_load.start_callers(PROBE_RATE_PER_S, DURATION_S),
    )
    await asyncio.gather(*plain_load.tasks, *probe_load.tasks)
    print("statuses of the probes:", sorted({status for _, status in probe_load.counts}))
    return compute_answered_share(plain_load), compute_answered_share(probe_load)


def find_violations():
    with create_single_core_cluster() as cluster:
        load_collection(cluster)
        plain_share, probe_share = asyncio.run(measure_shares())
        message = f"answered: {plain_share:.0%} of plain queries, {probe_share:.0%} of `recommend`"
        print(message)
        if not 0.1 < plain_share < 0.9:
            raise SetupError(f"{plain_share=} is not that of a moderate overload")
        return [message] if probe_share < MIN_SHARE_RATIO * plain_share else []


run_script(find_violations)
