"""A cluster whose memory is full, and an HTTP/2 client that reads no response."""

import collections
import json
import os
import resource
import select
import socket
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import FIRST_PORT, IS_CONTROL, Cluster, run_check


class LimitedCluster(Cluster):
    """Nodes and proxies under RLIMIT_DATA of limit_mib, pinned to four cores."""

    def __init__(self, limit_mib, **options):
        super().__init__(resource_limits={resource.RLIMIT_DATA: limit_mib << 20}, **options)
        self.filler_count = 0

    def start_process(self, name, command, resource_limits):
        cores = sorted(os.sched_getaffinity(0))
        cores = (cores * 2)[FIRST_PORT // 100 * 4 % len(cores) :][:4]
        command = ["taskset", "-c", ",".join(map(str, cores)), *command]
        super().start_process(name, command, self.resource_limits)

    def fill_memory(self, max_count=10_000):
        """Add payloads of 1 MB until MEMORY_FULL, or until there are max_count."""
        if not self.filler_count:
            self.create_collection("filler", has_tenants=False)
        refusal_count = 0
        while refusal_count < 3 and self.filler_count < max_count:
            point = {"id": self.filler_count, "vector": [1, 1], "payload": {"t": "x" * 1_000_000}}
            if self.send(0, "PUT", "/collections/filler/points", {"points": [point]})[0] == 200:
                self.filler_count += 1
            else:
                refusal_count += 1
                time.sleep(2)

    def send_concurrently(self, name, method, path, body, count=64, headers=None):
        """Return the number of responses for each status, and one body of each."""
        body = body if body is None or isinstance(body, bytes) else encode_json(body)
        barrier = threading.Barrier(count)

        def send_request(_):
            barrier.wait()
            status, response, _ = self.send(name, method, path, body, headers)
            return status, response[:110]

        with ThreadPoolExecutor(count) as executor:
            results = list(executor.map(send_request, range(count)))
        return dict(collections.Counter(status for status, _ in results)), dict(results)

    def describe_exits(self):
        return [
            f"process {name} exited with {self.processes[name].poll()}: {self.read_log(name)[-130:]!r}"
            for name in self.list_exited_processes()
        ]


def encode_json(value):
    return json.dumps(value, separators=(",", ":")).encode()


def frame_message(message):
    data = message if isinstance(message, bytes) else message.SerializeToString()
    return struct.pack(">BI", 0, len(data)) + data


class StalledConnection:
    """An HTTP/2 client that obeys flow control, and consumes no response.

    With --control it opens its windows, and reads all responses.
    """

    def __init__(self, port, is_reading=IS_CONTROL):
        self.is_reading, self.ended_count = is_reading, 0
        self.socket = socket.create_connection(("127.0.0.1", port), timeout=20)
        self.socket.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
        self.send_frame(4, 0, 0, struct.pack(">HI", 4, 1 << 30) * is_reading)
        self.stream_id, self.buffer, self.response_count = -1, b"", 0
        self.windows, self.initial_window, self.max_stream_count = {0: 65535}, None, 1 << 31
        while self.initial_window is None:
            self.receive_frames(5)

    def send_frame(self, kind, flags, stream_id, data):
        self.socket.sendall(
            len(data).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream_id) + data
        )

    def receive_frames(self, timeout_s=0):
        poller = select.poll()
        poller.register(self.socket, select.POLLIN)
        if not poller.poll(timeout_s * 1000):
            return False
        data = self.socket.recv(1 << 20)
        if not data:
            raise ConnectionError("the server closed the connection")
        buffer, offset = self.buffer + data, 0
        while len(buffer) - offset >= 9:
            end = offset + 9 + int.from_bytes(buffer[offset : offset + 3], "big")
            if end > len(buffer):
                break
            kind, flags, stream_id = struct.unpack_from(">BBI", buffer, offset + 3)
            data, offset = buffer[offset + 9 : end], end
            if kind == 4 and not flags:
                settings = dict(struct.iter_unpack(">HI", data))
                self.initial_window = settings.get(4, 65535)
                self.max_stream_count = settings.get(3, 1 << 31)
                self.send_frame(4, 1, 0, b"")
            elif kind == 6 and not flags:
                self.send_frame(6, 1, 0, data)
            elif kind == 8 and stream_id in self.windows:
                self.windows[stream_id] += int.from_bytes(data, "big")
            elif kind == 0 and data and self.is_reading:
                self.send_frame(8, 0, 0, struct.pack(">I", len(data)))
            elif kind == 1:
                self.response_count += 1
                self.ended_count += flags & 1
        self.buffer = buffer[offset:]
        return True

    def open_stream(self, method, path, has_body, is_grpc=False):
        self.stream_id += 2
        headers = [
            (":method", method),
            (":scheme", "http"),
            (":path", path),
            (":authority", "127.0.0.1"),
        ]
        headers += [("content-type", "application/grpc"), ("te", "trailers")] * is_grpc
        block = b"".join(
            bytes([0, len(k)]) + k.encode() + bytes([len(v)]) + v.encode() for k, v in headers
        )
        self.send_frame(1, 4 if has_body else 5, self.stream_id, block)
        self.windows[self.stream_id] = self.initial_window
        return self.stream_id

    def send_data(self, stream_id, data, is_final, timeout_s=2):
        """Return False if the server's window stays closed for timeout_s."""
        data = memoryview(data)
        while data:
            length = min(16384, len(data), self.windows[0], self.windows[stream_id])
            if not length:
                if not self.receive_frames(timeout_s):
                    return False
                continue
            self.send_frame(
                0, int(is_final and length == len(data)), stream_id, bytes(data[:length])
            )
            self.windows[0] -= length
            self.windows[stream_id] -= length
            data = data[length:]
        return True

    def send_request(self, method, path, body=None, is_grpc=False):
        stream_id = self.open_stream(method, path, bool(body), is_grpc)
        if body:
            self.send_data(stream_id, body, True)

    def send_requests(self, count, *request):
        """Send count requests, with at most 40 whose response headers have not arrived."""
        for index in range(count):
            self.send_request(*request)
            while index % 20 == 19 and self.response_count < index - 20 and self.receive_frames(3):
                pass
        self.drain_frames()

    def drain_frames(self):
        while self.is_reading and self.receive_frames(0.3):
            pass


def check_full_node(send_requests, max_filler_count=10_000):
    """Run send_requests(cluster, connect) on a node and a proxy with 1 GiB, and report exits."""

    def find_violations():
        with LimitedCluster(1024, node_count=1, proxy_count=1) as cluster:
            cluster.create_collection("c", has_tenants=False)
            cluster.create_collection("wide", has_tenants=False, shard_count=32)
            points = [{"id": 1, "vector": [1, 1], "payload": {"t": "x" * 200_000}}]
            points.append({"id": 2, "vector": [1, 1]})
            cluster.call(0, "PUT", "/collections/c/points", {"points": points})
            cluster.fill_memory(max_filler_count)
            connections = []

            def connect(port):
                connections.append(StalledConnection(port))
                return connections[-1]

            try:
                send_requests(cluster, connect)
            except OSError as error:
                print(repr(error))
            time.sleep(2)
            stream_count = sum(connection.stream_id // 2 + 1 for connection in connections)
            data_mib = cluster.get_memory_mib(0, "VmData")
            print(f"connection_count={len(connections)} {stream_count=} {data_mib=}")
            return cluster.describe_exits()

    run_check(find_violations)
