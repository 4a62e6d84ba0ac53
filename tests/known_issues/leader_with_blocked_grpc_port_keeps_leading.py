"""A leader whose gRPC port is blocked while its peer port works keeps leading, so a proxy's writes fail.

Each node advertises the address of a TCP forwarder, and the leader's discards all bytes.
A write through a node succeeds, since nodes forward to peer ports.
`--control` blocks the gRPC port of a follower.
"""

import contextlib
import socket
import threading

from harness.cluster import Cluster, get_address, get_node_number, get_port
from harness.script import IS_CONTROL, poll_until, run_script, wait_until

NODE_COUNT = 3
PROXY = 2 * NODE_COUNT
blocked_nodes = set()


def copy_bytes(node, source, target):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            if node not in blocked_nodes:
                target.sendall(data)
        target.shutdown(socket.SHUT_WR)


def run_forwarder(node, listener):
    while True:
        client = listener.accept()[0]
        with contextlib.suppress(OSError):
            server = socket.create_connection(("127.0.0.1", get_port(node, "grpc")))
            for ends in ((client, server), (server, client)):
                threading.Thread(target=copy_bytes, args=(node, *ends), daemon=True).start()


class ForwardedCluster(Cluster):
    def start_process(self, node, arguments, launcher):
        listener = socket.create_server(("127.0.0.1", get_port(NODE_COUNT + node)))
        threading.Thread(target=run_forwarder, args=(node, listener), daemon=True).start()
        address = f"--advertise-grpc-addr={get_address(NODE_COUNT + node)}"
        super().start_process(node, [*arguments, address], launcher)

    def start_proxy(self, seed):
        super().start_process(PROXY, ["proxy", f"--seeds={get_address(seed, 'grpc')}"], [])
        self.wait_until_ready([PROXY], "/readyz")

    def list_leaders(self):
        return [
            get_node_number(status)
            for status in self.get_status(0)["nodes"]
            if any(replica["is_leader"] for replica in status["replicas"])
        ]


def find_violations():
    with ForwardedCluster(NODE_COUNT) as cluster:
        cluster.create_collection("items")
        cluster.upsert_points("items", [1])
        leader = wait_until(cluster.list_leaders, description="a leader")[0]
        seed, follower = (node for node in cluster.nodes if node != leader)
        cluster.start_proxy(seed)
        blocked_nodes.add(follower if IS_CONTROL else leader)
        path, body = (
            "/collections/items/points?timeout=2",
            {"points": [{"id": 2, "vector": [2, 1]}]},
        )
        cluster.call(seed, "PUT", path, body)
        if poll_until(lambda: cluster.send(PROXY, "PUT", path, body)[0] == 200, 30):
            return []
        return [f"writes through the proxy fail for 30 s; leaders={cluster.list_leaders()}"]


run_script(find_violations)
