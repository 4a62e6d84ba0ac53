"""Creating a collection gets 504 while a running node accepts no connection.

Each node advertises the addresses of TCP forwarders. `--control` also kills the unreachable node.
"""

import contextlib
import socket
import threading
import time

from harness.cluster import Cluster, get_address, get_port
from harness.script import IS_CONTROL, poll_until, run_script

NODE_COUNT = 3
blocked_nodes = set()
sockets_by_node = {node: [] for node in range(NODE_COUNT)}


def copy_bytes(source, target):
    with contextlib.suppress(OSError):
        target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(65536):
            target.sendall(data)
        target.shutdown(socket.SHUT_WR)


def run_forwarder(node, protocol, listener):
    while True:
        client = listener.accept()[0]
        if node in blocked_nodes:
            client.close()
            continue
        try:
            server = socket.create_connection(("127.0.0.1", get_port(node, protocol)))
        except OSError:
            client.close()
            continue
        sockets_by_node[node] += [client, server]
        for ends in ((client, server), (server, client)):
            threading.Thread(target=copy_bytes, args=ends, daemon=True).start()


class ForwardedCluster(Cluster):
    def start_process(self, node, arguments, launcher):
        for protocol in ("grpc", "peer"):
            listener = socket.create_server(("127.0.0.1", get_port(NODE_COUNT + node, protocol)))
            forwarding = (node, protocol, listener)
            threading.Thread(target=run_forwarder, args=forwarding, daemon=True).start()
            address = get_address(NODE_COUNT + node, protocol)
            arguments = [*arguments, f"--advertise-{protocol}-addr={address}"]
        super().start_process(node, arguments, launcher)


def find_violations():
    with ForwardedCluster(NODE_COUNT) as cluster:
        status = cluster.format_status(0)
        node = next(node for node in cluster.nodes if f"catalog leader: n{node}" not in status)
        blocked_nodes.add(node)
        for connection in sockets_by_node[node]:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)
        if IS_CONTROL:
            cluster.kill_node(node)
        time.sleep(5)
        body = {"vectors": {"size": 2, "distance": "Dot"}, "shard_number": 3}
        request = ((node + 1) % NODE_COUNT, "PUT", "/collections/items", body)
        if poll_until(lambda: cluster.send(*request)[0] == 200, 30):
            return []
        return ["no creation succeeded within 30 s"]


run_script(find_violations)
