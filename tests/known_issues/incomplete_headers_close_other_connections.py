"""Known bug: one client's incomplete HTTP headers make a node close every client's connections.

With --control, the incomplete headers are short.
"""

import contextlib
import http.client
import socket
import time

from harness.cluster import Cluster, get_port
from harness.memory_support import build_launcher, list_exits
from harness.script import IS_CONTROL, run_script

LIMIT_MIB, CONNECTION_COUNT = 200, 256
HEADER_BYTES = 100 if IS_CONTROL else 400_000


def count_points(connection):
    connection.request("POST", "/collections/c/points/count", b"{}")
    response = connection.getresponse()
    response.read()
    return response.status


def find_violations():
    with Cluster(node_count=1, launcher=build_launcher(LIMIT_MIB)) as cluster:
        cluster.create_collection("c", replication_factor=1)
        ordinary_connection = http.client.HTTPConnection("127.0.0.1", get_port(0), timeout=10)
        assert count_points(ordinary_connection) == 200
        with contextlib.ExitStack() as stack:
            for _ in range(CONNECTION_COUNT):
                with contextlib.suppress(OSError):
                    connection = socket.create_connection(("127.0.0.1", get_port(0)), timeout=1)
                    stack.enter_context(connection)
                    connection.sendall(b"GET / HTTP/1.1\r\nx: " + b"x" * HEADER_BYTES)
            time.sleep(2)
            try:
                count_points(ordinary_connection)
            except (OSError, http.client.HTTPException) as error:
                return [f"another client's connection failed with {error!r}", *list_exits(cluster)]
        return []


run_script(find_violations)
