"""A proxy whose seeds have been removed from the cluster fails some queries while one rack is down.

Its seeds n9, n10 and n11 are drained and removed. Then three of the nine other nodes die, and each of
800 API keys sends one query. With --control, the seeds stay.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import get_address
from harness.operations_support import MixedCluster
from harness.script import IS_CONTROL, run_script, wait_until

SEEDS, DEAD_RACK, PROXY, KEY_COUNT = [9, 10, 11], [2, 5, 8], 20, 800


def find_violations():
    permissions = json.dumps({"role": "read-only"})
    key_lines = [f"key-{index} {permissions}" for index in range(KEY_COUNT)]
    with MixedCluster(key_lines=key_lines, node_count=12) as cluster:
        seed_addresses = ",".join(get_address(node, "grpc") for node in SEEDS)
        cluster.start_process(PROXY, ["proxy", f"--seeds={seed_addresses}"], [])
        for node in SEEDS:
            cluster.check_command(0, "cluster", "drain", f"n{node}")
        cluster.create_collection("c")
        cluster.upsert_points("c", range(10))

        def send_query(headers=None):
            return cluster.send(
                PROXY, "POST", "/collections/c/points/query", {"query": [1, 1]}, headers
            )

        wait_until(lambda: send_query()[0] == 200, description="a query through the proxy")
        for node in [] if IS_CONTROL else SEEDS:
            remove_node = lambda: cluster.run_command(0, "cluster", "remove", f"n{node}")[0] == 0
            wait_until(remove_node, description=f"the removal of n{node}")
            cluster.processes.pop(node).wait(60)
        # This makes the proxy fetch the current topology.
        cluster.call(PROXY, "GET", "/collections")
        for node in DEAD_RACK:
            cluster.kill_node(node)
        time.sleep(5)
        all_headers = [{"api-key": f"key-{index}"} for index in range(KEY_COUNT)]
        with ThreadPoolExecutor(8) as executor:
            responses = list(executor.map(send_query, all_headers))
        failures = [response for response in responses if response[0] != 200]
        return [f"{len(failures)} of {KEY_COUNT} queries failed: {failures[0]}"] if failures else []


run_script(find_violations)
