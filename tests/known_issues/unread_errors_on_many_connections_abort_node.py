"""Unread gRPC errors on 48 connections abort a full node with 1 GiB.

Each connection sends Admin.Ping without a message, and never reads. `--control` uses one connection.
"""

import socket
import time

from harness.cluster import Cluster, get_port
from harness.script import IS_CONTROL, run_script

CONNECTION_COUNT = 1 if IS_CONTROL else 48
BATCH_CALL_COUNT = 100
PREFACE_AND_SETTINGS = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + bytes([0, 0, 0, 4, 0, 0, 0, 0, 0])
HEADERS = {
    b":method": b"POST",
    b":scheme": b"http",
    b":path": b"/raftvec.v1.Admin/Ping",
    b":authority": b"127.0.0.1",
    b"content-type": b"application/grpc",
    b"te": b"trailers",
}
HEADER_BLOCK = b"".join(
    bytes([0, len(name)]) + name + bytes([len(value)]) + value for name, value in HEADERS.items()
)
# A HEADERS frame with END_STREAM and END_HEADERS.
FRAME_PREFIX = len(HEADER_BLOCK).to_bytes(3, "big") + bytes([1, 5])


def fill_memory(cluster):
    cluster.create_collection("filler", replication_factor=1)
    refusal_count = 0
    for point_id in range(2_000):
        point = {"id": point_id, "vector": [1, 1], "payload": {"text": "x" * 1_000_000}}
        if cluster.send(0, "PUT", "/collections/filler/points", {"points": [point]})[0] != 200:
            refusal_count += 1
            time.sleep(2)
        if refusal_count == 3:
            return


def find_violations():
    with Cluster(1, launcher=["prlimit", f"--data={1 << 30}"]) as cluster:
        fill_memory(cluster)
        address = ("127.0.0.1", get_port(0, "grpc"))
        connections = [socket.create_connection(address, 20) for _ in range(CONNECTION_COUNT)]
        deadline, first_id, data = time.monotonic() + 60, 1, PREFACE_AND_SETTINGS
        while connections and time.monotonic() < deadline:
            for connection in list(connections):
                try:
                    connection.sendall(data)
                except OSError:
                    connections.remove(connection)
            stream_ids = range(first_id, first_id + 2 * BATCH_CALL_COUNT, 2)
            frames = (FRAME_PREFIX + id_.to_bytes(4, "big") + HEADER_BLOCK for id_ in stream_ids)
            first_id, data = stream_ids.stop, b"".join(frames)
        time.sleep(2)
        exit_status = cluster.processes[0].poll()
        return [] if exit_status is None else [f"the node ended with {exit_status=}"]


run_script(find_violations)
