"""Checks that a node and a proxy make before they route a request."""

import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import run_cluster, run_proxy, wait_until

KEY, OTHER_KEY = "k" * 40, "o" * 40
PROXY_KEY_CACHE_S = 2


def test_servers_without_keys_refuse_a_foreign_host(binary, tmp_path, cluster):
    with run_proxy(binary, tmp_path, cluster.nodes) as proxy:
        proxy.wait_until_ready()
        for server in (cluster.nodes[0], proxy):
            with server.connect() as http:
                for host, expected_status in [
                    ("LOCALHOST:6333", 200),
                    ("app.localhost", 200),
                    ("[::1]:6333", 200),
                    ("foreign.invalid", 403),
                    ("localhost.invalid:6333", 403),
                    ("127.0.0.1.invalid", 403),
                ]:
                    response = http.get("/collections", headers={"host": host})
                    assert response.status_code == expected_status, (server.name, host)
                    assert http.get("/livez", headers={"host": host}).is_success


def test_key_file_with_a_read_error_revokes_its_keys(binary, tmp_path):
    key_path = tmp_path / "keys"
    key_path.write_text(KEY)
    options = {"racks": ["r1"], "arguments": [f"--api-key-file={key_path}"], "admin_key": KEY}
    with run_cluster(binary, tmp_path, **options) as cluster, cluster.nodes[0].connect(KEY) as http:
        # A link to itself fails every read with ELOOP.
        (tmp_path / "link").symlink_to(key_path)
        (tmp_path / "link").replace(key_path)
        wait_until(lambda: http.get("/collections").status_code == 401)
        key_path.unlink()
        key_path.write_text(KEY)
        wait_until(lambda: http.get("/collections").is_success)


def test_proxy_refuses_the_first_requests_with_a_removed_key(binary, tmp_path):
    key_path = tmp_path / "keys"
    key_path.write_text(KEY)
    options = {"racks": ["r1"], "arguments": [f"--api-key-file={key_path}"], "admin_key": KEY}
    with (
        run_cluster(binary, tmp_path, **options) as cluster,
        run_proxy(binary, tmp_path, cluster.nodes) as proxy,
        cluster.nodes[0].connect(KEY) as node_http,
        proxy.connect(KEY) as proxy_http,
        ThreadPoolExecutor(8) as executor,
    ):
        wait_until(lambda: proxy_http.get("/metrics").is_success)
        key_path.write_text(OTHER_KEY)
        wait_until(lambda: node_http.get("/metrics").status_code == 401)
        time.sleep(PROXY_KEY_CACHE_S)
        responses = executor.map(proxy_http.get, ["/metrics", "/collections"] * 4)
        assert {response.status_code for response in responses} == {401}


def test_tenant_key_creates_a_deleted_split_tenant_through_a_proxy(binary, tmp_path):
    key_path = tmp_path / "keys"
    key_path.write_text(
        f'{KEY} {{"role": "admin"}}\n{OTHER_KEY} {{"role": "read-write", "tenants": ["t"]}}\n'
    )
    options = {"racks": ["r1"], "arguments": [f"--api-key-file={key_path}"], "admin_key": KEY}
    with (
        run_cluster(binary, tmp_path, **options) as cluster,
        run_proxy(binary, tmp_path, cluster.nodes) as proxy,
        cluster.nodes[0].connect(KEY) as admin,
        proxy.connect(OTHER_KEY) as writer,
    ):
        path, scope = "/collections/c", {"shard_key": "t"}

        def find_final_shards():
            (layout,) = admin.get(f"/raftvec{path}/layouts").json()["result"]["tenants"]
            return layout["move"]["state"] == "finished" and layout["shard_indexes"]

        def create_tenant(headers):
            body = scope | {"shards_number": 1}
            writer.put(f"{path}/shards", json=body, headers=headers).raise_for_status()

        spec = {
            "vectors": {"size": 2, "distance": "Dot"},
            "shard_number": 3,
            "replication_factor": 1,
            "sharding_method": "custom",
        }
        admin.put(path, json=spec).raise_for_status()
        admin.put(f"/raftvec{path}/tenant-policy", json={"explicit": True}).raise_for_status()
        proxy.wait_until_ready()
        create_tenant({})
        # One of these layouts excludes the home shard.
        for index, shard_indexes in enumerate([[0, 1], [1, 2], [0, 2], [0, 1, 2]]):
            move = scope | {"shard_indexes": shard_indexes}
            admin.post(f"/raftvec{path}/move-tenant", json=move).raise_for_status()
            assert wait_until(find_final_shards) == shard_indexes
            writer.post(f"{path}/shards/delete", json=scope).raise_for_status()
            create_tenant({"Idempotency-Key": "key"} if index == 3 else {})
            assert len(wait_until(find_final_shards)) == 1
