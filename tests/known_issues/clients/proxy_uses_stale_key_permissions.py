"""The proxy answers from its cached verdict on an API key after the key file has changed.

One key is removed and another gains a tenant. Both are used again 5 s later, and a second removed
key 15 s later on eight connections at once. The control sends these requests to a node.
"""

import socket
import time

from harness import IS_CONTROL, PROXY, Cluster, run_check


def send_concurrent_requests(cluster, name, key, count):
    connections = [
        socket.create_connection(("127.0.0.1", cluster.ports[name]), timeout=10)
        for _ in range(count)
    ]
    time.sleep(0.2)
    for connection in connections:
        connection.sendall(
            f"GET /metrics HTTP/1.1\r\nHost: proxy\r\napi-key: {key}\r\n\r\n".encode()
        )
    return [int(connection.recv(12).split()[1]) for connection in connections]


def find_violations():
    name = 0 if IS_CONTROL else PROXY
    monitor = {"role": "read-only"}
    keys = {
        "removed-1": monitor,
        "removed-2": monitor,
        "extended": {"role": "read-write", "tenants": ["a"]},
    }
    violations = []
    with Cluster(keys=keys, proxy_count=1) as cluster:
        cluster.create_collection("c")
        count_path = "/collections/c/points/count"
        cluster.call(name, "POST", count_path, {"shard_key": "a"}, key="extended")
        for key in ("removed-1", "removed-2"):
            assert cluster.send(name, "GET", "/metrics", key=key)[0] == 200
        cluster.write_keys({"extended": {"role": "read-write", "tenants": ["a", "b"]}})
        time.sleep(5)
        assert all(
            cluster.send(node, "GET", "/metrics", key="removed-1")[0] == 401
            for node in cluster.nodes
        )
        if (status := cluster.send(name, "GET", "/metrics", key="removed-1")[0]) != 401:
            violations.append(f"a key that was removed 5 s ago got status {status} for /metrics")
        if (response := cluster.send(name, "POST", count_path, {"shard_key": "b"}, key="extended"))[
            0
        ] != 200:
            violations.append(f"a key that gained tenant b 5 s ago got {response[:2]}")
        time.sleep(10)
        if 200 in (statuses := send_concurrent_requests(cluster, name, "removed-2", 8)):
            violations.append(
                f"a key that was removed 15 s ago got statuses {statuses} for /metrics"
            )
    return violations


run_check(find_violations)
