"""Writes that the network delays between a proxy and a node, after the proxy's checks."""

import contextlib
import socket
import socketserver
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
from local_cluster import TIMEOUT_S, run_cluster, run_proxy

MARKER = "delay-this-write"
KEYS = 'admin-key {"role": "admin"}\nacme-key {"role": "read-write", "tenants": ["acme"]}\n'
PATH = "/collections/blue"
SPEC = {"vectors": {"size": 1, "distance": "Dot"}, "sharding_method": "custom", "shard_number": 2}
SCOPE = {"shard_key": "acme"}
# The largest delete that applies in one log entry.
STEP_ITEM_COUNT = 32_768


class DelayingRelay(socketserver.ThreadingTCPServer):
    """Forwards connections to `destination`, and suspends those with MARKER until `is_released`."""

    daemon_threads = True

    def __init__(self):
        super().__init__(("127.0.0.1", 0), socketserver.BaseRequestHandler)
        self.destination = None
        self.has_write, self.is_released = threading.Event(), threading.Event()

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
                destination.sendall(data)
            destination.shutdown(socket.SHUT_WR)


@pytest.fixture
def system(binary, tmp_path):
    """A node with an admin's client, and a proxy that reaches the node through a DelayingRelay."""
    key_path = tmp_path / "keys"
    key_path.write_text(KEYS)
    with contextlib.ExitStack() as stack:
        relay = stack.enter_context(DelayingRelay())
        arguments = [
            f"--api-key-file={key_path}",
            f"--advertise-grpc-addr=127.0.0.1:{relay.server_address[1]}",
        ]
        cluster = stack.enter_context(
            run_cluster(binary, tmp_path, racks=["r1"], arguments=arguments, admin_key="admin-key")
        )
        ip, port = cluster.nodes[0].grpc_address.split(":")
        relay.destination = (ip, int(port))
        threading.Thread(target=relay.serve_forever, daemon=True).start()
        stack.callback(relay.shutdown)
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
