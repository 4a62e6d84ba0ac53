"""Roles, tenant scopes, rate limits and reloading of API keys, over HTTP."""

import itertools
import json
import time

import pytest
from example_requests import EXAMPLES, PARAMETERS, TENANT
from local_cluster import run_cluster, run_proxy, wait_until

ROLES = ["read-only", "read-write", "admin"]
# Named by how much of the examples' tenants they cover, in ascending order.
SCOPES = {"none": {"tenants": ["other"]}, "one": {"tenants": [TENANT, "second"]}, "all": {}}
KEY_PREFIX = "s3cr3t"
ADMIN_KEY = f"{KEY_PREFIX}-admin-all"
OTHER_TENANT_KEY = f"{KEY_PREFIX}-read-write-none"


def write_key_file(path, *extra_lines):
    """Writes a key for each role and scope, as an editor on Windows would save them."""
    lines = [
        f"{KEY_PREFIX}-{role}-{scope} {json.dumps({'role': role, **SCOPES[scope]})}"
        for role, scope in itertools.product(ROLES, SCOPES)
    ]
    text = "\r\n".join(["# A comment", "", *lines, *extra_lines])
    path.with_suffix(".new").write_text(text, encoding="utf-8-sig")
    path.with_suffix(".new").replace(path)


@pytest.fixture(scope="module")
def key_path(tmp_path_factory):
    path = tmp_path_factory.mktemp("keys") / "api-keys"
    write_key_file(path)
    return path


@pytest.fixture(scope="module")
def nodes(binary, key_path):
    """The nodes of a cluster with keys. Afterwards, no key may be in a debug log."""
    arguments = [f"--api-key-file={key_path}"]
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("RUST_LOG", "debug,openraft=info")
        with run_cluster(
            binary, key_path.parent, arguments=arguments, admin_key=ADMIN_KEY
        ) as cluster:
            yield cluster.nodes
    assert not any(KEY_PREFIX in node.log_path.read_text() for node in cluster.nodes)


@pytest.fixture(scope="module")
def node(nodes):
    return nodes[0]


@pytest.fixture
def admin(node):
    with node.connect(ADMIN_KEY) as client:
        yield client


@pytest.fixture
def other_tenant(node):
    with node.connect(OTHER_TENANT_KEY) as client:
        yield client


@pytest.fixture
def path(admin, collection):
    """The path of a collection whose tenants share one shard."""
    path = f"/collections/{collection}"
    admin.put(path, json={"vectors": PARAMETERS, "sharding_method": "custom"}).raise_for_status()
    return path


def test_every_route_needs_its_role_and_tenant(node, admin, collection):
    with node.connect() as client:
        for example in (example for example in EXAMPLES if example.access):
            for headers in [{}, {"api-key": f"{KEY_PREFIX}-unknown"}]:
                assert example.send(client, collection, headers).status_code == 401, example
            least_role, least_scope = example.access
            weaker_keys = [f"{role}-all" for role in ROLES[: ROLES.index(least_role)]]
            scopes = list(SCOPES)
            weaker_keys += [f"admin-{scope}" for scope in scopes[: scopes.index(least_scope)]]
            for key in weaker_keys:
                response = example.send(client, collection, {"api-key": f"{KEY_PREFIX}-{key}"})
                assert response.status_code == 403, (example, key)
                assert KEY_PREFIX not in response.text
            headers = {"authorization": f"Bearer {KEY_PREFIX}-{least_role}-{least_scope}"}
            response = example.send(client, collection, headers)
            assert response.status_code == example.expected_status, (example, response.text)
    metrics = admin.get("/metrics").text
    assert KEY_PREFIX not in metrics
    assert TENANT not in metrics


def test_refusal_before_the_body_announces_that_the_connection_closes(node):
    with node.connect() as client:
        response = client.put("/collections/c", json={})
    assert (response.status_code, response.headers.get("connection")) == (401, "close")


def test_request_without_a_tenant_applies_to_the_only_tenant_of_its_key(admin, other_tenant, path):
    points = [{"id": n, "vector": [9, 9], "payload": {"owner": TENANT}} for n in range(5)]
    upsert = admin.put(f"{path}/points", json={"shard_key": TENANT, "points": points})
    other_tenant.headers["x-raftvec-session"] = upsert.headers["x-raftvec-session"]
    upsert = other_tenant.put(f"{path}/points", json={"points": [{"id": 1, "vector": [1, 0]}]})
    other_tenant.headers["x-raftvec-session"] = upsert.headers["x-raftvec-session"]

    def get_result(method, url, body=None):
        response = other_tenant.request(method, url, json=body).raise_for_status()
        assert TENANT not in response.text
        return response.json()["result"]

    assert get_result("GET", path)["points_count"] == 1
    assert get_result("GET", f"{path}/shards") == {"shard_keys": [{"key": "other"}]}
    assert len(get_result("GET", f"/raftvec{path}/tenants")["tenants"]) == 1
    assert get_result("GET", f"/raftvec{path}/generations")["item_count"] == 1
    assert get_result("GET", f"{path}/points/1")["vector"] == [1, 0]
    assert get_result("POST", f"{path}/points", {"ids": [2]}) == []
    assert len(get_result("POST", f"{path}/points/query", {"query": [9, 9]})["points"]) == 1
    assert other_tenant.post(f"{path}/points/query", json={"query": 2}).status_code == 404
    for route in ["payload/clear", "delete"]:
        assert get_result("POST", f"{path}/points/{route}", {"filter": {}})["affected_count"] == 1
    page = admin.post(f"{path}/points/scroll", json={"shard_key": TENANT}).json()["result"]
    assert [point["payload"] for point in page["points"]] == 5 * [{"owner": TENANT}]


def test_key_with_several_tenants_must_name_one(node, path):
    with node.connect(f"{KEY_PREFIX}-admin-one") as client:
        for url in [path, f"{path}/shards", f"/raftvec{path}/tenants"]:
            assert client.get(url).status_code == 403
        assert client.post(f"/raftvec{path}/generations/v1/deactivate").status_code == 403


def test_permitted_tenant_does_not_admit_a_second_one(other_tenant, path):
    searches = [{"query": [1, 0], "shard_key": tenant} for tenant in ["other", TENANT]]
    for route, body, header_tenant, expected_status in [
        ("query/batch", {"searches": searches}, None, 403),
        ("query", {"query": [1, 0], "shard_key": ["other", TENANT]}, None, 403),
        ("query", {"query": [1, 0], "shard_key": ["other", TENANT]}, "other", 400),
        ("query/groups", {"group_by": "a", "shard_key": ["other", TENANT]}, None, 403),
        ("count", {"shard_key": [TENANT]}, None, 403),
        ("count", {"shard_key": ["other", TENANT]}, None, 400),
        ("count", {"shard_key": {"target": "other", "fallback": TENANT}}, None, 400),
        ("count", {"shard_key": TENANT}, "other", 400),
        ("count", {"shard_key": "other"}, TENANT, 400),
    ]:
        headers = {"x-raftvec-tenant": header_tenant} if header_tenant else {}
        response = other_tenant.post(f"{path}/points/{route}", json=body, headers=headers)
        assert response.status_code == expected_status, body


def test_idempotency_key_is_separate_for_each_tenant(node, key_path, admin, other_tenant, path):
    new_key = f"{KEY_PREFIX}-third"
    write_key_file(key_path, f'{new_key} {{"role": "read-write", "tenants": ["third"]}}')
    body = {"points": [{"id": 1, "vector": [1, 0]}]}
    with node.connect(new_key) as third_tenant:
        wait_until(lambda: third_tenant.get("/collections").is_success)
        for client in [other_tenant, third_tenant]:
            client.put(f"{path}/points", json=body, headers={"idempotency-key": "1"})
    assert admin.get(path).json()["result"]["points_count"] == 2


def test_retry_with_a_key_of_another_scope_applies_once(admin, other_tenant, path):
    body = {"shard_key": "other", "points": [{"id": 1, "vector": [1, 0]}]}
    headers = {"idempotency-key": "1"}
    admin.put(f"{path}/points", json=body, headers=headers).raise_for_status()
    other_tenant.post(f"{path}/points/delete", json={"points": [1]}).raise_for_status()
    other_tenant.put(f"{path}/points", json=body, headers=headers).raise_for_status()
    assert admin.get(path).json()["result"]["points_count"] == 0


def test_key_is_added_and_revoked_without_a_restart(node, key_path):
    new_key = f"{KEY_PREFIX}-new"
    with node.connect(new_key) as client:
        write_key_file(key_path, f'{new_key} {{"role": "read-only"}}')
        wait_until(lambda: client.get("/collections").is_success)

        write_key_file(key_path)
        wait_until(lambda: client.get("/collections").status_code == 401)


@pytest.mark.parametrize("invalid_line", [b"s3cr3t-bare", b's3cr3t-\xe9 {"role": "admin"}'])
def test_key_is_revoked_despite_an_invalid_line(node, key_path, admin, invalid_line):
    new_key = f"{KEY_PREFIX}-new"
    with node.connect(new_key) as client:
        write_key_file(key_path)
        invalid_contents = key_path.read_bytes() + b"\r\n" + invalid_line
        write_key_file(key_path, f'{new_key} {{"role": "read-only"}}')
        wait_until(lambda: client.get("/collections").is_success)
        assert "raftvec_node_api_key_file_errors 0" in admin.get("/metrics").text

        key_path.write_bytes(invalid_contents)
        wait_until(lambda: client.get("/collections").status_code == 401)
        assert "raftvec_node_api_key_file_errors 1" in admin.get("/metrics").text
        assert "line 12: expected" in node.log_path.read_text()


def test_deleted_key_file_revokes_every_key(key_path, admin):
    key_path.unlink()
    wait_until(lambda: admin.get("/collections").status_code == 401)
    write_key_file(key_path)
    wait_until(lambda: admin.get("/collections").is_success)


def test_rate_limit_refuses_only_its_own_key(node, key_path, admin, path):
    new_key = f"{KEY_PREFIX}-limited"
    write_key_file(key_path, f'{new_key} {{"role": "read-write", "max_requests_per_s": 1}}')
    with node.connect(new_key) as client:
        # An unknown route checks the key, and does not count against its rate.
        wait_until(lambda: client.get("/unknown").status_code == 404)
        start_time = time.monotonic()
        for accepted_count in range(100):
            body = {"shard_key": TENANT, "points": [{"id": accepted_count, "vector": [1, 0]}]}
            response = client.put(f"{path}/points", json=body)
            if not response.is_success:
                break
        assert 1 <= accepted_count <= 1 + time.monotonic() - start_time
        assert (response.status_code, response.headers["retry-after"]) == (429, "1")
        assert "max_requests_per_s of 1" in response.text
        assert admin.get(path).json()["result"]["points_count"] == accepted_count
        wait_until(lambda: client.get("/collections").is_success)


@pytest.fixture(params=["node", "proxy"])
def server(request, binary, tmp_path, node):
    if request.param == "node":
        yield node
        return
    with run_proxy(binary, tmp_path, [node]) as proxy:
        proxy.wait_until_ready()
        yield proxy


def test_rate_limit_counts_each_query(server, nodes, key_path, admin, path):
    rate, tenants = 8, ["a", "b", "c", "d"]
    new_key = f"{KEY_PREFIX}-batch-{server.name}"
    write_key_file(key_path, f'{new_key} {{"role": "read-only", "max_requests_per_s": {rate}}}')
    # Each node reloads the file at its own time, and a proxy may use any of them.
    for node in nodes:
        with node.connect(new_key) as client:
            wait_until(lambda: client.get("/collections").is_success)
    # The second group is beyond the hits of the first round.
    points = [{"id": n, "vector": [1, n], "payload": {"a": min(n, 1)}} for n in range(6)]
    admin.put(f"{path}/points", json={"shard_key": "a", "points": points}).raise_for_status()
    query = {"query": [0, 1], "shard_key": "a"}
    groups = query | {"group_by": "a", "limit": 2, "group_size": 1, "shard_key": tenants[:2]}
    # The limit applies to each node, and a proxy uses all three.
    has_proxy = server.name == "proxy"
    total_rate = 3 * rate if has_proxy else rate
    with server.connect(new_key) as client:
        wait_until(lambda: client.post(f"{path}/points/query", json=query).is_success)
        for route, body in [
            ("query/batch", {"searches": 4 * [query]}),
            ("query", query | {"shard_key": tenants}),
            ("query/groups", groups),
        ]:
            start_time, query_count = time.monotonic(), 0
            while query_count < total_rate + 4:
                response = client.post(f"{path}/points/{route}", json=body)
                if response.status_code == 429:
                    time.sleep(0.5)
                    continue
                response.raise_for_status()
                query_count += 4
            assert query_count <= total_rate * (1 + time.monotonic() - start_time) + 1, route
        if not has_proxy:
            url, body = f"{path}/points/query/batch", {"searches": 9 * [query]}
            wait_until(lambda: "has 9 queries" in client.post(url, json=body).text)


def test_node_without_keys_refuses_requests_from_other_web_origins(http):
    for origin, expected_status in [
        ("http://localhost:3000", 200),
        ("http://[::1]", 200),
        ("https://localhost.example", 403),
        ("null", 403),
    ]:
        assert http.get("/collections", headers={"origin": origin}).status_code == expected_status
