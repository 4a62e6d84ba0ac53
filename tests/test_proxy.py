"""`raftvec proxy` in front of nodes that fail, move, and have keys and certificates."""

import contextlib
import json
import signal
import socket
import ssl
import subprocess
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import httpx
import pytest
from local_cluster import (
    GRPC_PORT,
    HTTP_PORT,
    PEER_PORT,
    TIMEOUT_S,
    Cluster,
    Node,
    Server,
    reserve_loopback_ip,
    run_cluster,
    run_proxy,
    wait_until,
)
from qdrant_client import QdrantClient, models

CALLER_COUNT = 4
POINT_COUNT = 50
QUERIES_PER_PHASE = 100
VECTORS = {"size": 2, "distance": "Euclid"}
KEYS = {
    "admin-key": {"role": "admin"},
    "reader-key": {"role": "read-only"},
    "acme-key": {"role": "read-write", "tenants": ["acme"]},
    "other-key": {"role": "read-write", "tenants": ["other"]},
}


def create_point(number: int) -> models.PointStruct:
    return models.PointStruct(id=number, vector=[float(number), 0.0])


def create_client(proxy: Server, collection: str) -> QdrantClient:
    """Returns Qdrant's client, after it has created and filled `collection`."""
    proxy.wait_until_ready()
    client = QdrantClient(proxy.url, timeout=TIMEOUT_S)
    client.create_collection(collection, models.VectorParams(**VECTORS), shard_number=3)
    client.upsert(collection, [create_point(number) for number in range(POINT_COUNT)])
    return client


def find_nearest_id(client: QdrantClient, collection: str, number: int) -> int | str:
    return client.query_points(collection, [float(number), 0.0], limit=1).points[0].id


@contextlib.contextmanager
def run_queries(url: str, collection: str) -> Iterator[Callable[[], None]]:
    """Yields a function that waits for further queries of each caller. Any failure is raised."""
    stop, counts = threading.Event(), [0] * CALLER_COUNT

    def run_caller(index: int) -> None:
        client = QdrantClient(url)
        while not stop.is_set():
            number = counts[index] % POINT_COUNT
            assert find_nearest_id(client, collection, number) == number
            counts[index] += 1

    def wait_for_queries() -> None:
        targets = [count + QUERIES_PER_PHASE // CALLER_COUNT for count in counts]
        for index, caller in enumerate(callers):
            wait_until(lambda i=index, c=caller: c.result() if c.done() else counts[i] > targets[i])

    with ThreadPoolExecutor(CALLER_COUNT) as executor:
        callers = [executor.submit(run_caller, index) for index in range(CALLER_COUNT)]
        try:
            yield wait_for_queries
        finally:
            stop.set()
    for caller in callers:
        caller.result()


def test_no_query_fails_while_each_node_is_killed_or_paused(
    binary: Path, tmp_path: Path, collection: str
) -> None:
    with (
        run_cluster(binary, tmp_path) as cluster,
        run_proxy(binary, tmp_path, cluster.nodes) as proxy,
    ):
        client = create_client(proxy, collection)
        expected_count = POINT_COUNT
        with run_queries(proxy.url, collection) as wait_for_queries:
            for node in cluster.nodes:
                for stop_node, resume_node in [
                    (node.kill, node.start),
                    (node.pause, node.resume),
                ]:
                    wait_for_queries()
                    stop_node()
                    wait_for_queries()
                    client.upsert(collection, [create_point(expected_count)], timeout=TIMEOUT_S)
                    expected_count += 1
                    assert client.get_collection(collection).points_count == expected_count
                    resume_node()
                    for other_node in cluster.nodes:
                        other_node.wait_until_ready()


def test_proxy_follows_nodes_to_new_addresses_after_its_only_seed_has_moved(
    binary: Path, tmp_path: Path, collection: str
) -> None:
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(run_cluster(binary, tmp_path))
        proxy = stack.enter_context(run_proxy(binary, tmp_path, cluster.nodes[:1]))
        client = create_client(proxy, collection)
        for node in cluster.nodes[:2]:
            node.kill()
            node.change_ip(stack.enter_context(reserve_loopback_ip()).getsockname()[0])
            node.start()
            node.wait_until_ready()
        with proxy.connect() as http:
            wait_until(lambda: node.grpc_address in http.get("/raftvec/topology").text)
        cluster.nodes[2].kill()
        client.upsert(collection, [create_point(POINT_COUNT)], timeout=TIMEOUT_S)
        assert find_nearest_id(client, collection, POINT_COUNT) == POINT_COUNT

        for node in cluster.nodes[:2]:
            node.kill()
        assert httpx.get(f"{proxy.url}/readyz", timeout=TIMEOUT_S).status_code == 503
        assert httpx.get(f"{proxy.url}/livez").status_code == 200
        proxy.process.send_signal(signal.SIGTERM)
        assert proxy.process.wait(TIMEOUT_S) == 0


def write_keys(path: Path, keys: dict[str, dict]) -> None:
    lines = (f"{key} {json.dumps(permissions)}\n" for key, permissions in keys.items())
    path.with_suffix(".new").write_text("".join(lines))
    path.with_suffix(".new").replace(path)


@pytest.fixture(scope="module")
def key_path(tmp_path_factory: pytest.TempPathFactory) -> Path:
    path = tmp_path_factory.mktemp("proxy") / "api-keys"
    write_keys(path, KEYS)
    return path


@pytest.fixture(scope="module")
def servers(binary: Path, key_path: Path) -> Iterator[tuple[Node, Server]]:
    """A node of a cluster with keys, and a proxy. Afterwards, no key may be in the proxy's log."""
    directory, arguments = key_path.parent, [f"--api-key-file={key_path}"]
    with (
        run_cluster(binary, directory, arguments=arguments, admin_key="admin-key") as cluster,
        run_proxy(binary, directory, cluster.nodes, ["--log-filter=debug"]) as proxy,
    ):
        proxy.wait_until_ready()
        yield cluster.nodes[0], proxy
    assert not any(key in proxy.log_path.read_text() for key in KEYS)


@pytest.fixture
def path(servers: tuple[Node, Server], collection: str) -> str:
    """The path of a collection in which the tenant acme spans two shards."""
    path = f"/collections/{collection}"
    with servers[1].connect("admin-key") as admin:
        body = {"vectors": VECTORS, "sharding_method": "custom", "shard_number": 2}
        admin.put(path, json=body).raise_for_status()
        body = {"expected_item_count": 6_000_000}
        admin.put(f"/raftvec{path}/tenants/acme", json=body).raise_for_status()
    return path


def test_each_caller_has_the_permissions_of_its_own_key(
    servers: tuple[Node, Server], path: str
) -> None:
    upsert = {"points": [{"id": 1, "vector": [1, 0]}]}
    large_upsert = {"points": [{"id": 2, "vector": [2, 0], "payload": {"text": "x" * 100_000}}]}
    for key, method, url, body, expected_status in [
        (None, "GET", "/collections", None, 401),
        ("unknown-key", "GET", f"{path}/exists", None, 401),
        ("acme-key", "PUT", f"{path}/points", upsert, 200),
        ("acme-key", "PUT", f"{path}/points", large_upsert, 200),
        ("reader-key", "PUT", f"{path}/points", upsert | {"shard_key": "acme"}, 403),
        ("other-key", "POST", f"{path}/points/count", {"shard_key": "acme"}, 403),
        ("other-key", "GET", f"{path}/points/1", None, 404),
        ("acme-key", "GET", f"{path}/points/1", None, 200),
        ("acme-key", "DELETE", path, None, 403),
        ("reader-key", "DELETE", path, None, 403),
        ("acme-key", "GET", "/metrics", None, 403),
        ("reader-key", "GET", "/metrics", None, 200),
        ("reader-key", "GET", "/raftvec/cluster", None, 200),
    ]:
        for server in servers:
            with server.connect(key) as client:
                response = client.request(method, url, json=body)
            assert response.status_code == expected_status, (server.name, key, url, response.text)
    with servers[1].connect("reader-key") as client:
        assert 'raftvec_proxy_responses_total{status="401"} 2\n' in client.get("/metrics").text


def test_removed_key_is_refused(servers: tuple[Node, Server], path: str, key_path: Path) -> None:
    with servers[1].connect("temporary-key") as client:
        for keys, expected_status in [({"temporary-key": {"role": "admin"}}, 200), ({}, 401)]:
            write_keys(key_path, KEYS | keys)
            for method, url in [("POST", f"{path}/points/count"), ("GET", "/metrics")]:
                request = client.build_request(method, url, json={"shard_key": "acme"})
                wait_until(lambda r=request, s=expected_status: client.send(r).status_code == s)


@pytest.mark.parametrize("key", ["admin-key", "acme-key"])
def test_retry_applies_once_and_tokens_hold_across_a_proxy_and_a_node(
    servers: tuple[Node, Server], path: str, key: str
) -> None:
    points = [{"id": number, "vector": [number, 0]} for number in range(10)]
    for first_server, second_server in [servers, servers[::-1]]:
        headers = {"idempotency-key": first_server.name}
        with first_server.connect(key) as first, second_server.connect(key) as second:
            deletion = {"points": list(range(10)), "shard_key": "acme"}
            first.post(f"{path}/points/delete", json=deletion, headers=headers).raise_for_status()
            response = first.put(f"{path}/points", json={"points": points, "shard_key": "acme"})
            second.post(f"{path}/points/delete", json=deletion, headers=headers).raise_for_status()
            for headers in [{}, {"x-raftvec-session": response.headers["x-raftvec-session"]}]:
                body = {"shard_key": "acme"}
                count = second.post(f"{path}/points/count", json=body, headers=headers)
                assert count.json()["result"] == {"count": 10}


def test_proxy_uses_tls_on_both_sides(binary: Path, tmp_path: Path, collection: str) -> None:
    with contextlib.ExitStack() as stack:
        ips = [stack.enter_context(reserve_loopback_ip()).getsockname()[0] for _ in range(2)]
        subprocess.run([binary, "certs", "--output-dir", tmp_path, *ips], check=True)
        command = [
            binary,
            "serve",
            f"--join={ips[0]}:{PEER_PORT}",
            f"--runtime-dir={tmp_path / 'runtime'}",
            f"--tls-dir={tmp_path / ips[0]}",
            f"--api-key-file={tmp_path / 'api-key'}",
        ]
        node = Node("n1", ips[0], tmp_path, command)
        stack.callback(node.kill)
        options = [f"--tls-dir={tmp_path}", f"--http-tls-dir={tmp_path / ips[1]}"]
        command = [binary, "proxy", f"--seeds={node.grpc_address}", *options]
        proxy = Server("proxy", ips[1], tmp_path, [*command, f"--grpc-addr={ips[1]}:{GRPC_PORT}"])
        stack.callback(proxy.kill)

        url, key = proxy.url.replace("http:", "https:"), (tmp_path / "api-key").read_text().strip()
        context = ssl.create_default_context(cafile=tmp_path / "ca.pem")
        with httpx.Client(base_url=url, verify=context, headers={"api-key": key}) as http:
            wait_until(lambda: http.post("/raftvec/cluster/init").is_success)
        client = QdrantClient(url, api_key=key, verify=context, timeout=TIMEOUT_S)
        client.create_collection(collection, models.VectorParams(**VECTORS))
        client.upsert(collection, [create_point(7)], timeout=TIMEOUT_S)
        assert find_nearest_id(client, collection, 0) == 7
        for ip in ips:
            grpc_client = QdrantClient(
                f"https://{ip}:{HTTP_PORT}",
                grpc_port=GRPC_PORT,
                prefer_grpc=True,
                grpc_options={"root_certificates": (tmp_path / "ca.pem").read_bytes()},
                api_key=key,
                timeout=TIMEOUT_S,
                check_compatibility=False,
            )
            assert grpc_client.count(collection).count == 1


def test_command_sends_its_key_to_a_tls_cluster_only_over_tls(binary, tmp_path, collection):
    with contextlib.ExitStack() as stack:
        ips = [stack.enter_context(reserve_loopback_ip()).getsockname()[0] for _ in range(2)]
        subprocess.run([binary, "certs", "--output-dir", tmp_path, ips[0]], check=True)
        key_option, tls_option = f"--api-key-file={tmp_path / 'api-key'}", f"--tls-dir={tmp_path}"
        command = [binary, "serve", f"--join={ips[0]}:{PEER_PORT}", key_option]
        command += [f"--runtime-dir={tmp_path / 'runtime'}", f"--tls-dir={tmp_path / ips[0]}"]
        node = Node("n1", ips[0], tmp_path, command)
        stack.callback(node.kill)
        command = [binary, "proxy", f"--seeds={node.grpc_address}", tls_option]
        proxy = Server("proxy", ips[1], tmp_path, command)
        stack.callback(proxy.kill)
        key = (tmp_path / "api-key").read_text().strip()
        with proxy.connect(key) as http:
            wait_until(lambda: http.post("/raftvec/cluster/init").is_success)
            path = f"/collections/{collection}"
            wait_until(lambda: http.put(path, json={"vectors": VECTORS}).is_success)

        command = [binary, "generation", "status", collection, key_option]
        proxy_command = [*command, f"--url={proxy.url}"]
        result = subprocess.run(proxy_command, capture_output=True, text=True, check=False)
        assert "pass --tls-dir" in result.stderr
        subprocess.run([*proxy_command, tls_option], check=True)

        # Like a port with TLS, this one closes the connection without an HTTP response.
        listener = stack.enter_context(socket.create_server((ips[1], 0)))
        url = f"--url=http://{ips[1]}:{listener.getsockname()[1]}"
        with subprocess.Popen([*command, url]) as process, listener.accept()[0] as connection:
            request = connection.recv(65_536)
            connection.close()
            assert process.wait() != 0
        assert request.endswith(b"\r\n\r\n")
        assert key.encode() not in request


def test_proxy_without_keys_refuses_a_foreign_web_page(
    binary: Path, tmp_path: Path, cluster: Cluster
) -> None:
    with run_proxy(binary, tmp_path, cluster.nodes) as proxy, proxy.connect("any-key") as client:
        proxy.wait_until_ready()
        for origin, expected_status in [("http://localhost", 200), ("https://page.invalid", 403)]:
            response = client.get("/collections", headers={"origin": origin})
            assert response.status_code == expected_status


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        ([], "--seeds"),
        (["--seeds=http://127.0.0.1:1"], "expected HOST:PORT"),
        (["--seeds=node.invalid:6334"], "--tls-dir is required"),
        (["--seeds=127.0.0.1:1", "--http-addr=0.0.0.0:0"], "--http-tls-dir is required"),
    ],
)
def test_unsafe_or_invalid_options_are_refused(
    binary: Path, arguments: list[str], expected_text: str
) -> None:
    command = [binary, "proxy", *arguments]
    result = subprocess.run(command, capture_output=True, text=True, check=False, timeout=TIMEOUT_S)
    assert result.returncode != 0
    assert expected_text in result.stderr
