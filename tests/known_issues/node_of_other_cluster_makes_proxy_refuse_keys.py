"""A node of another cluster at the address of the proxy's first seed makes it refuse every valid key.

n0 dies, and a cluster of one node with its own API key starts on n0's HTTP and gRPC ports. n1 and n2 keep serving.
With --control, the ports stay unused.
"""

import time

from harness.cluster import get_address
from harness.operations_support import MixedCluster
from harness.script import IS_CONTROL, run_script, wait_until

PROXY, REQUEST_COUNT = 5, 50
OTHER_KEY = "b" * 64


def start_other_cluster(cluster):
    """Start and initialize a cluster of one node on the HTTP and gRPC ports of n0."""
    other_root = cluster.root / "other"
    other_root.mkdir()
    (other_root / "key").write_text(OTHER_KEY)
    arguments = ["serve", "--name=other", f"--api-key-file={other_root}/key"]
    arguments += [f"--data-dir={other_root}/data", f"--runtime-dir={other_root}/run"]
    arguments += [f"--grpc-addr={get_address(0, 'grpc')}", f"--peer-addr={get_address(9, 'peer')}"]
    cluster.start_process(0, arguments, [])
    initialize = lambda: cluster.send(
        0, "POST", "/raftvec/cluster/init", {}, {"api-key": OTHER_KEY}
    )
    wait_until(lambda: initialize()[0] == 200, description="the other cluster's init")


def find_violations():
    with MixedCluster(key_lines=[]) as cluster:
        cluster.create_collection("c")
        cluster.upsert_points("c", range(10))
        cluster.start_proxy(PROXY)
        send_query = lambda node: cluster.send(
            node, "POST", "/collections/c/points/query", {"query": [1, 1]}
        )
        wait_until(lambda: send_query(PROXY)[0] == 200, description="a query through the proxy")
        cluster.kill_node(0)
        if not IS_CONTROL:
            start_other_cluster(cluster)
        time.sleep(3)
        wait_until(lambda: send_query(1)[0] == 200, description="a query through n1")
        responses = [time.sleep(0.1) or send_query(PROXY) for _ in range(REQUEST_COUNT)]
        failures = [response for response in responses if response[0] != 200]
        return (
            [f"{len(failures)} of {REQUEST_COUNT} queries failed: {failures[0]}"]
            if failures
            else []
        )


run_script(find_violations)
