"""A leader whose inbound connections fail keeps leading, so no write to its shard succeeds.

Forwarders hold all traffic to the leader's peer and gRPC ports. Its outbound connections work.
Clients keep sending queries. `--control` also pauses the leader, which cuts it off completely.
"""

import signal
import socket
import threading
import time
from contextlib import suppress

from harness import FIRST_PORT, IS_CONTROL, PROXY, Cluster, run_check

FAULT_DURATION_S = 30
# For each advertised address: the offset of the node's own port, and the first forwarded port.
PORTS = {"grpc": (1, FIRST_PORT + 90), "peer": (2, FIRST_PORT + 95)}


def copy_bytes(source, target, is_open):
    with suppress(OSError):
        while data := source.recv(1 << 16):
            is_open.wait()
            target.sendall(data)
        target.shutdown(socket.SHUT_RDWR)


def forward_connections(listener, target_port, is_open):
    while True:
        inbound = listener.accept()[0]
        try:
            outbound = socket.create_connection(("127.0.0.1", target_port))
        except OSError:
            inbound.close()
            continue
        for pair in ((inbound, outbound), (outbound, inbound)):
            pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=copy_bytes, args=(*pair, is_open), daemon=True).start()


class ForwardedCluster(Cluster):
    def start_process(self, name, command, resource_limits):
        if name in self.nodes:
            command = command + [
                f"--advertise-{service}-addr=127.0.0.1:{first_port + name}"
                for service, (_, first_port) in PORTS.items()
            ]
        super().start_process(name, command, resource_limits)


def find_outages():
    open_events = [threading.Event() for _ in range(3)]
    for node, is_open in enumerate(open_events):
        is_open.set()
        for offset, first_port in PORTS.values():
            listener = socket.create_server(("127.0.0.1", first_port + node))
            arguments = (listener, FIRST_PORT + 3 * node + offset, is_open)
            threading.Thread(target=forward_connections, args=arguments, daemon=True).start()
    with ForwardedCluster(3, 1) as cluster:
        cluster.create_collection("c", 2, 1, False)
        leader = cluster.find_leader("c")
        open_events[leader].clear()
        if IS_CONTROL:
            cluster.processes[leader].send_signal(signal.SIGSTOP)
        deadline = time.monotonic() + FAULT_DURATION_S
        body = {"points": [{"id": 1, "vector": [1, 1]}]}
        while time.monotonic() < deadline:
            for name in (PROXY, (leader + 1) % 3, (leader + 2) % 3):
                cluster.send(
                    name, "POST", "/collections/c/points/query?timeout=3", {"query": [1, 1]}
                )
                if cluster.send(name, "PUT", "/collections/c/points?timeout=3", body)[0] == 200:
                    return []
        return [f"no write succeeded in {FAULT_DURATION_S} s"]


run_check(find_outages)
