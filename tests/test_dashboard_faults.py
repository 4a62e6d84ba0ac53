"""The dashboard in Chromium, while a disk is full, the network is cut or its own node fails."""

import contextlib
import os
import socket
import subprocess
import threading

import pytest
from browser import expect, open_dashboard
from local_cluster import PEER_PORT, run_cluster, wait_until

PATH = "/collections/passages"
RELAY_PORT = PEER_PORT + 1
UNSHARE_COMMAND = "unshare --map-root-user --mount"


def write_launcher(directory, binary):
    """Returns a program that runs `binary` with a private 200 MiB file system as its --data-dir."""
    path = directory / "launcher"
    path.write_text(f"""#!/bin/bash
for argument; do [[ $argument == --data-dir=* ]] && export data=${{argument#*=}}; done
script='mkdir "$data" && mount -t tmpfs -o size=200m none "$data" && exec "$@"'
exec {UNSHARE_COMMAND} sh -c "$script" - {binary} "$@"
""")
    path.chmod(0o755)
    return path


def create_collection(client):
    client.put(PATH, json={"vectors": {"size": 1, "distance": "Dot"}}).raise_for_status()


def test_full_disks_are_shown(binary, tmp_path):
    if subprocess.run([*UNSHARE_COMMAND.split(), "true"], check=False).returncode != 0:
        pytest.skip("mount namespaces are not permitted")
    with (
        run_cluster(write_launcher(tmp_path, binary), tmp_path) as cluster,
        cluster.nodes[0].connect() as client,
        open_dashboard(cluster.nodes[0]) as page,
    ):
        create_collection(client)
        expect(page.get_by_label("Free disk").locator(".healthy")).to_be_visible()
        expect(page.get_by_label("Free memory").locator(".healthy")).to_be_visible()
        for node in cluster.nodes:
            path = f"/proc/{node.process.pid}/root{node.data_directory}/filler"
            with open(path, "wb") as file:  # noqa: PTH123 - the path must not be resolved
                status = os.fstatvfs(file.fileno())
                file.write(bytes(status.f_bavail * status.f_frsize - (40 << 20)))
        expect(page.get_by_label("Free disk")).to_contain_text("3 full")
        expect(page.get_by_label("Nodes by rack")).to_contain_text("n2 disk full")

        def write_and_find_refusal():
            client.put(f"{PATH}/points", json={"points": [{"id": 1, "vector": [1]}]})
            return "DISK_FULL" in page.get_by_label("Refusals", exact=True).inner_text()

        wait_until(write_and_find_refusal)


def test_writes_that_do_not_fit_are_shown_before_the_memory_is_full(binary, tmp_path):
    with (
        run_cluster(binary, tmp_path, arguments=["--memory-limit-mib=256"]) as cluster,
        cluster.nodes[0].connect() as client,
    ):
        create_collection(client)
        payload = {"text": "x" * 50_000}
        for start in range(0, 10_000, 100):
            points = [{"id": start + i, "vector": [1], "payload": payload} for i in range(100)]
            if "MEMORY_FULL" in client.put(f"{PATH}/points", json={"points": points}).text:
                break
        # The page has no rate for a refusal from before its first status.
        with open_dashboard(cluster.nodes[0]) as page:
            expect(page.get_by_label("Free memory").locator(".failed")).to_be_visible()
            expect(page.get_by_label("Refusals", exact=True)).to_contain_text("MEMORY_FULL")
            expect(page.get_by_label("Refusals by tenant")).to_contain_text("MEMORY_FULLpassages")


class Relay:
    """Forwards the peer protocol to a node while `is_connected` is set.

    gRPC always passes, because a node also sends that to its own advertised address.
    """

    def __init__(self, ip):
        self.ip, self.is_connected = ip, threading.Event()
        self.is_connected.set()
        self.listener = socket.create_server((ip, RELAY_PORT))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        with contextlib.suppress(OSError):
            while inbound := self.listener.accept()[0]:
                with contextlib.suppress(ConnectionError):
                    outbound = socket.create_connection((self.ip, PEER_PORT))
                    is_peer = inbound.recv(1, socket.MSG_PEEK) == b"R"
                    for args in [(inbound, outbound, is_peer), (outbound, inbound, is_peer)]:
                        threading.Thread(target=self.copy_bytes, args=args, daemon=True).start()

    def copy_bytes(self, source, target, is_peer):
        with contextlib.suppress(OSError), target:
            while data := source.recv(1 << 16):
                if is_peer:
                    self.is_connected.wait()
                target.sendall(data)


def test_partition_is_shown(binary, tmp_path):
    with run_cluster(binary, tmp_path) as cluster, contextlib.ExitStack() as stack:
        relays = [Relay(node.grpc_address.split(":")[0]) for node in cluster.nodes]
        for node, relay in zip(cluster.nodes, relays, strict=True):
            stack.enter_context(relay.listener)
            node.kill()
            node.command.append(f"--advertise-peer-addr={relay.ip}:{RELAY_PORT}")
            node.start()
            node.wait_until_ready()
        create_collection(stack.enter_context(cluster.nodes[0].connect()))
        page = stack.enter_context(open_dashboard(cluster.nodes[0]))
        expect(page.get_by_label("Healthy shards")).to_contain_text("1 of 1")
        for relay in relays:
            relay.is_connected.clear()
        expect(page.get_by_label("Reachable nodes")).to_contain_text("1 of 3")
        expect(page.get_by_label("Groups that do not serve")).to_contain_text("passages shard 0")
        for relay in relays:
            relay.is_connected.set()
        expect(page.get_by_label("Healthy shards")).to_contain_text("1 of 1")
        expect(page.get_by_label("Groups that do not serve")).to_be_hidden()


def test_failure_of_its_own_node_is_named_and_other_nodes_are_linked(binary, tmp_path):
    with run_cluster(binary, tmp_path) as cluster, open_dashboard(cluster.nodes[0]) as page:
        node = cluster.nodes[0]
        for stop_node, restore_node in [(node.pause, node.resume), (node.kill, node.start)]:
            expect(page.get_by_label("Reachable nodes")).to_contain_text("3 of 3")
            stop_node()
            expect(page.get_by_role("alert")).to_contain_text(
                "n1, which serves this page, does not"
            )
            expect(page.get_by_role("main")).to_have_class("stale")
            link = page.get_by_role("link", name="n2")
            expect(link).to_have_attribute("href", f"{cluster.nodes[1].url}/dashboard")
            restore_node()
            expect(page.get_by_role("alert")).to_be_hidden()
