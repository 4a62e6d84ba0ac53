"""With a minority of nodes paused, an idle proxy fails the query of a tenant on an added shard.

The tenant has moved to the added shard before the pause, and the proxies have had no request since.
With --control, each proxy answers one query between the move and the pause.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import Cluster
from harness.routing_support import start_proxy
from harness.script import IS_CONTROL, run_script, wait_until

NODE_COUNT, PAUSED_NODES = 5, (3, 4)
PROXIES = range(NODE_COUNT, NODE_COUNT + 28)
SEED_NODES = (0, 3, 4)
ELECTION_WAIT_S = 5
QUERY_PATH, QUERY = "/collections/c/points/query", {"shard_key": "acme", "query": [1, 1]}


def has_moved(cluster):
    (tenant,) = cluster.call(0, "GET", "/raftvec/collections/c/layouts")["tenants"]
    is_running = tenant["move"] and tenant["move"]["state"] not in ("finished", "done")
    return tenant["shard_indexes"] == [1] and not is_running


def find_violations():
    with Cluster(node_count=NODE_COUNT, rack_count=NODE_COUNT) as cluster:
        cluster.create_collection("c", replication_factor=NODE_COUNT, sharding_method="custom")
        points = [{"id": 1, "vector": [1, 1]}]
        cluster.call(0, "PUT", "/collections/c/points", {"shard_key": "acme", "points": points})
        for proxy in PROXIES:
            start_proxy(cluster, proxy, SEED_NODES)
            cluster.call(proxy, "POST", QUERY_PATH, QUERY)
        cluster.call(0, "POST", "/raftvec/collections/c/add-shards", {"shard_count": 2})
        move = {"shard_key": "acme", "shard_indexes": [1]}
        cluster.call(0, "POST", "/raftvec/collections/c/move-tenant", move)
        wait_until(lambda: has_moved(cluster), description="the end of the move")
        cluster.wait_until_ready(cluster.nodes)
        if IS_CONTROL:
            for proxy in PROXIES:
                cluster.call(proxy, "POST", QUERY_PATH, QUERY)
        for node in PAUSED_NODES:
            cluster.signal_node(node, signal.SIGSTOP)
        time.sleep(ELECTION_WAIT_S)
        cluster.call(0, "POST", QUERY_PATH, QUERY)

        def time_query(proxy):
            start_time = time.monotonic()
            status, content = cluster.send(proxy, "POST", QUERY_PATH, QUERY)
            return status, content, round(time.monotonic() - start_time, 1)

        with ThreadPoolExecutor(len(PROXIES)) as executor:
            responses = list(executor.map(time_query, PROXIES))
        print("durations_s =", sorted(duration_s for *_, duration_s in responses))
        failures = [response for response in responses if response[0] != 200]
        return (
            [f"{len(failures)} of {len(responses)} queries fail: {failures[0]}"] if failures else []
        )


run_script(find_violations)
