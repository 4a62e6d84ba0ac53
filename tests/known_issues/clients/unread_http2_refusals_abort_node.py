"""Many HTTP/2 clients of the HTTP API that read no response abort a full node.

Promise: docs/limits.md, a connection's unsent responses count in its backlog.
Trigger: 900 open connections, which then send 199 invalid requests each with a closed window.
The control reads the responses.
Cause: the refusal of a request has a body too, so its stream stays allocated.
"""

import socket
import struct

from harness import IS_CONTROL
from memory_harness import check_full_node

REQUEST_COUNT = 199
SETTINGS_FRAME, INITIAL_WINDOW_SIZE = 4, 4


def send_requests(cluster, connect):
    for connection in [connect(cluster.ports[0]) for _ in range(900)]:
        connection.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if not IS_CONTROL:
            connection.send_frame(SETTINGS_FRAME, 0, 0, struct.pack(">HI", INITIAL_WINDOW_SIZE, 0))
        for _ in range(REQUEST_COUNT):
            connection.send_request("POST", "/collections/c/points/delete", b"{}")
        while connection.response_count < REQUEST_COUNT:
            assert connection.receive_frames(20), f"{connection.response_count=}"


check_full_node(send_requests)
