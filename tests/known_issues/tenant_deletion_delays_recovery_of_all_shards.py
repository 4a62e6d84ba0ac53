"""The deletion of a tenant with one item multiplies the recovery time of another collection's shards.

A node is restarted twice under writes. Four seconds before the second kill, the tenant is deleted.
With --control, it is not.
"""

import time

from harness.erasure_scenario import SHARD_COUNT, start_loaded_cluster
from harness.recovery_support import log, measure_time_to_serve
from harness.script import IS_CONTROL, run_script

NODE, DELAY_S, DOWNTIME_S = 2, 4, 3
MAX_FACTOR, MARGIN_S = 2, 2


def measure_restart(cluster):
    time.sleep(DELAY_S)
    cluster.kill_node(NODE)
    time.sleep(DOWNTIME_S)
    time_to_serve_s = measure_time_to_serve(cluster, NODE, SHARD_COUNT)
    last_line = [
        line for line in cluster.read_log(NODE).splitlines() if "replica is serving" in line
    ][-1]
    log(f"{time_to_serve_s=}; last replica: {last_line[last_line.find('phases=') :]}")
    return time_to_serve_s


def find_violations():
    with start_loaded_cluster(["notes"]) as (cluster, _):
        baseline_s = measure_restart(cluster)
        if not IS_CONTROL:
            cluster.call(0, "DELETE", "/raftvec/collections/notes/tenants/acme")
        time_to_serve_s = measure_restart(cluster)
        if time_to_serve_s > MAX_FACTOR * baseline_s + MARGIN_S:
            return [f"the second restart had {time_to_serve_s=}, and the first {baseline_s=}"]
        return []


run_script(find_violations)
