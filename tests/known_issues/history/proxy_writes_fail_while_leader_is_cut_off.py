"""Writes through the proxy fail for as long as the proxy cannot reach one node, the shard's leader.

Usage: python proxy_writes_fail_while_leader_is_cut_off.py BINARY FIRST_PORT [--control]

Each node advertises a TCP relay as its gRPC address. The leader's relay stops forwarding, while the
other two nodes reach both the proxy and the leader. The control stops a follower's relay.
"""

import contextlib
import socket
import subprocess
import threading
import time

from loopback_cluster import BINARY, FIRST_PORT, IS_CONTROL, Cluster, run_main, wait_until

PROXY_NODE, FIRST_RELAY_PORT, FAULT_DURATION_S = 3, FIRST_PORT + 20, 25
blocked_nodes = set()


def copy_bytes(source, destination, node):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            if node not in blocked_nodes:
                destination.sendall(data)
    destination.close()


def run_relay(listener, node):
    while True:
        client, _ = listener.accept()
        with contextlib.suppress(OSError):
            server = socket.create_connection(("127.0.0.1", FIRST_PORT + 3 * node + 1))
            for connection in (client, server):
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            for pair in ((client, server), (server, client)):
                threading.Thread(target=copy_bytes, args=(*pair, node), daemon=True).start()


class RelayedCluster(Cluster):
    def start_node(self, node):
        listener = socket.create_server(("127.0.0.1", FIRST_RELAY_PORT + node))
        threading.Thread(target=run_relay, args=(listener, node), daemon=True).start()
        self.options = [f"--advertise-grpc-addr=127.0.0.1:{FIRST_RELAY_PORT + node}"]
        super().start_node(node)


def main():
    with RelayedCluster() as cluster:
        seeds = ",".join(f"127.0.0.1:{FIRST_RELAY_PORT + node}" for node in cluster.nodes)
        command = [
            BINARY,
            "proxy",
            f"--seeds={seeds}",
            f"--http-addr=127.0.0.1:{FIRST_PORT + 3 * PROXY_NODE}",
        ]
        cluster.processes[PROXY_NODE] = subprocess.Popen(command, stderr=subprocess.DEVNULL)
        cluster.call("PUT", "/collections/c", {"vectors": {"size": 2, "distance": "Dot"}})
        write = "PUT", "/collections/c/points", {"points": [{"id": 1, "vector": [1, 0]}]}
        wait_until(lambda: cluster.send(PROXY_NODE, *write).status == 200)
        time.sleep(3)
        leader = cluster.find_leader("c", 0)
        blocked_nodes.add((leader + IS_CONTROL) % 3)
        statuses, deadline = [], time.monotonic() + FAULT_DURATION_S
        while time.monotonic() < deadline:
            response = cluster.send(PROXY_NODE, *write)
            statuses.append(response.status)
            time.sleep(0.5)
        direct_status = cluster.send((leader + 2) % 3, *write).status
        print(f"statuses through the proxy: {statuses}; through a follower: {direct_status}")
        if 200 not in statuses:
            return [
                f"no write through the proxy succeeded in {FAULT_DURATION_S} s: {response.body}"
            ]
        return []


run_main(main)
