"""A gRPC client that sends calls and never reads its socket aborts a full node.

Promise: docs/limits.md, a connection's unsent responses count in its backlog.
Trigger: 300,000 calls of Admin.Ping without a message on one connection. The control reads the errors.
Cause: a gRPC error has only headers. The HTTP/2 library queues it while the socket is not writable,
and does not report when it has been sent.
"""

from harness import IS_CONTROL
from memory_harness import check_full_node


def send_requests(cluster, connect):
    connection = connect(cluster.ports[0] + 1)
    request = ("POST", "/raftvec.v1.Admin/Ping", None, True)
    if IS_CONTROL:
        connection.send_requests(300_000, *request)
        return
    for _ in range(300_000):
        connection.send_request(*request)


check_full_node(send_requests)
