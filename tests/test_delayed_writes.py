"""Writes that the network delays or blocks between a proxy and a node."""

import contextlib
import socket
import socketserver
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
from local_cluster import TIMEOUT_S, run_cluster, run_proxy, wait_until

MARKER = "delay-this-write"
KEYS = 'admin-key {"role": "admin"}\nacme-key {"role": "read-write", "tenants": ["acme"]}\n'
PATH = "/collections/blue"
SPEC = {"vectors": {"size": 1, "distance": "Dot"}, "sharding_method": "custom", "shard_number": 2}
SCOPE = {"shard_key": "acme"}
# The largest delete that applies in one log entry.
STEP_ITEM_COUNT = 32_768


class DelayingRelay(socketserver.ThreadingTCPServer):
    """Forwards connections to `destination`, and suspends those with MARKER until `is_released`.

    While `is_blocked`, it discards all bytes.
    """

    daemon_threads = True

    def __init__(self):
        super().__init__(("127.0.0.1", 0), socketserver.BaseRequestHandler)
        self.destination = None
        self.is_blocked = False
        self.node_argument = f"--advertise-grpc-addr=127.0.0.1:{self.server_address[1]}"
        self.has_write, self.is_released = threading.Event(), threading.Event()

    @contextlib.contextmanager
    def forward_to(self, node):
        ip, port = node.grpc_address.split(":")
        self.destination = (ip, int(port))
        threading.Thread(target=self.serve_forever, daemon=True).start()
        try:
            yield
        finally:
            self.shutdown()

    def finish_request(self, request, _client_address):
        with socket.create_connection(self.destination) as node:
            threading.Thread(target=self.copy_bytes, args=(node, request), daemon=True).start()
            self.copy_bytes(request, node)

    def copy_bytes(self, source, destination):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if MARKER.encode() in data:
                    self.has_write.set()
                    self.is_released.wait(TIMEOUT_S)
                if not self.is_blocked:
                    destination.sendall(data)
            destination.shutdown(socket.SHUT_WR)


@pytest.fixture
def system(binary, tmp_path):
    """A node with an admin's client, and a proxy that reaches the node through a DelayingRelay."""
    key_path = tmp_path / "keys"
    key_path.write_text(KEYS)
    with contextlib.ExitStack() as stack:
        relay = stack.enter_context(DelayingRelay())
        arguments = [f"--api-key-file={key_path}", relay.node_argument]
        cluster = stack.enter_context(
            run_cluster(binary, tmp_path, racks=["r1"], arguments=arguments, admin_key="admin-key")
        )
        stack.enter_context(relay.forward_to(cluster.nodes[0]))
        proxy = stack.enter_context(run_proxy(binary, tmp_path, cluster.nodes))
        proxy.wait_until_ready()
        yield SimpleNamespace(
            relay=relay,
            admin=stack.enter_context(cluster.nodes[0].connect("admin-key")),
            proxy=proxy,
        )


def send_delayed_write(system, api_key, url, body, change_state):
    """Returns the response to a keyed write, which is in flight while `change_state` runs."""
    with system.proxy.connect(api_key) as client, ThreadPoolExecutor() as executor:
        # Without the tenant's layout, the proxy would check the write only after its delay.
        client.post(f"{PATH}/points/count", json=SCOPE).raise_for_status()
        headers = {"idempotency-key": "1"}
        response = executor.submit(client.post, url, json=body, headers=headers)
        try:
            assert system.relay.has_write.wait(TIMEOUT_S)
            change_state()
        finally:
            system.relay.is_released.set()
        return response.result()


def build_upsert(ids, text):
    return SCOPE | {
        "points": [{"id": id_, "vector": [1], "payload": {"text": text}} for id_ in ids]
    }


def count_points(system):
    return system.admin.post(f"{PATH}/points/count", json=SCOPE).json()["result"]["count"]


def create_collection(system):
    system.admin.put(PATH, json=SPEC | {"replication_factor": 1}).raise_for_status()


def test_write_to_an_alias_does_not_reach_a_collection_that_is_recreated_meanwhile(system):
    create_collection(system)
    action = {"create_alias": {"alias_name": "live", "collection_name": "blue"}}
    system.admin.post("/collections/aliases", json={"actions": [action]}).raise_for_status()

    def recreate_collection():
        system.admin.delete(PATH).raise_for_status()
        create_collection(system)

    body = {"operations": [{"upsert": build_upsert([1], MARKER)}]}
    response = send_delayed_write(
        system, "acme-key", "/collections/live/points/batch", body, recreate_collection
    )
    assert (response.is_success, count_points(system)) == (False, 0), response.text


def test_replacement_applies_on_all_shards_although_one_gains_matches_meanwhile(system):
    create_collection(system)
    system.admin.put(f"{PATH}/shards", json=SCOPE | {"shards_number": 2}).raise_for_status()

    def upsert_points(start_id, end_id):
        body = build_upsert(range(start_id, end_id), "old")
        system.admin.put(f"{PATH}/points", json=body).raise_for_status()

    # The shards have unequal halves of the ids, so one of them then has more than STEP_ITEM_COUNT.
    initial_count, final_count = 2 * STEP_ITEM_COUNT - 2_000, 2 * STEP_ITEM_COUNT
    upsert_points(0, initial_count)
    operations = [{"delete": SCOPE | {"filter": {}}}, {"upsert": build_upsert(range(20), MARKER)}]
    response = send_delayed_write(
        system,
        "admin-key",
        f"{PATH}/points/batch",
        {"operations": operations},
        lambda: upsert_points(initial_count, final_count),
    )
    assert (response.status_code, count_points(system)) == (200, 20), response.text


def find_leader_name(client):
    """Returns the name of the node that leads the cluster's only shard, or None."""
    for node in client.get("/raftvec/cluster").json()["result"]["nodes"]:
        if any(replica["is_leader"] for replica in node["replicas"]):
            return node["node"]["name"]
    return None


def test_write_with_a_short_timeout_reaches_a_leader_whose_grpc_port_is_blocked(binary, tmp_path):
    with contextlib.ExitStack() as stack:
        relays = [stack.enter_context(DelayingRelay()) for _ in range(3)]
        node_arguments = [[relay.node_argument] for relay in relays]
        cluster = stack.enter_context(run_cluster(binary, tmp_path, node_arguments=node_arguments))
        for relay, node in zip(relays, cluster.nodes, strict=True):
            stack.enter_context(relay.forward_to(node))
        client = stack.enter_context(cluster.nodes[0].connect())
        client.put(PATH, json={"vectors": SPEC["vectors"], "shard_number": 1}).raise_for_status()
        initial_leader_name = wait_until(lambda: find_leader_name(client))
        seed = next(node for node in cluster.nodes if node.name != initial_leader_name)
        proxy = stack.enter_context(run_proxy(binary, tmp_path, [seed]))
        proxy.wait_until_ready()
        proxy_client = stack.enter_context(proxy.connect())

        def upsert_with_blocked_leader():
            leader_name = wait_until(lambda: find_leader_name(client))
            for relay, node in zip(relays, cluster.nodes, strict=True):
                relay.is_blocked = node.name == leader_name
            body = {"points": [{"id": 1, "vector": [1]}]}
            # The timeout equals RELAY_DELAY, so it expires if each write waits for that delay.
            response = proxy_client.put(f"{PATH}/points", json=body, params={"timeout": 2})
            # After an election, the write may have reached the new leader directly.
            return response.is_success and find_leader_name(client) == leader_name

        wait_until(upsert_with_blocked_leader)
        assert client.post(f"{PATH}/points/count", json={}).json()["result"]["count"] == 1
        # Nodes forward to the peer port.
        body = {"points": [{"id": 2, "vector": [1]}]}
        stack.enter_context(seed.connect()).put(f"{PATH}/points", json=body).raise_for_status()
