"""The dashboard in Chromium, on a cluster with API keys."""

import re
import shutil

import numpy as np
import pytest
from browser import expect, open_dashboard
from local_cluster import run_cluster, run_proxy, wait_until

MARKUP = "<img src=x onerror=alert(1)>&amp;\"'"
PATH = f"/collections/{MARKUP}"
DIMENSION = 64
ITEM_COUNT = 30_000


@pytest.fixture(scope="module")
def nodes(binary, tmp_path_factory):
    directory = tmp_path_factory.mktemp("dashboard")
    key_path = directory / "api-keys"
    key_path.write_text(
        'admin {"role": "admin"}\nviewer {"role": "read-only"}\n'
        'limited {"role": "read-only", "max_requests_per_s": 1}\n'
        'tenant {"role": "read-only", "tenants": ["acme"]}\n'
    )
    # The limit makes a transfer last for several refreshes of the page.
    arguments = [f"--api-key-file={key_path}", "--max-transfer-mbit-s=8", "--recovery-budget-ms=1"]
    arguments.append("--graph-threshold=2560")
    with run_cluster(
        binary, directory, racks=["r1", "r2", MARKUP], arguments=arguments, admin_key="admin"
    ) as cluster:
        yield cluster.nodes


@pytest.fixture(scope="module", autouse=True)
def admin(nodes):
    """Loads a collection that is large enough for a graph, and adds an empty generation."""
    parameters = {"size": DIMENSION, "distance": "Euclid"}
    generator = np.random.default_rng(1)
    vectors = generator.random((ITEM_COUNT, 4)) @ generator.random((4, DIMENSION))
    batch = {"ids": list(range(ITEM_COUNT)), "vectors": {"v1": vectors.round(3).tolist()}}
    with nodes[0].connect("admin") as client:
        client.put(PATH, json={"vectors": {"v1": parameters}}).raise_for_status()
        client.put(f"{PATH}/points", json={"batch": batch}).raise_for_status()
        client.put(f"/raftvec{PATH}/generations/{MARKUP}", json=parameters).raise_for_status()
        yield client


def enter_key(page, key):
    page.get_by_label("API key").fill(key)
    page.get_by_role("button", name="Connect").click()


@pytest.fixture
def page(nodes):
    with open_dashboard(nodes[0]) as page:
        yield page


@pytest.fixture
def proxy(binary, tmp_path, nodes):
    with run_proxy(binary, tmp_path, nodes) as proxy:
        yield proxy


def test_key_is_requested_once(page):
    expect(page.get_by_label("API key")).to_be_visible()
    assert page.get_by_role("alert").is_hidden()
    enter_key(page, "unknown")
    expect(page.get_by_role("alert")).to_contain_text("the API key is not valid")
    expect(page.get_by_role("main")).to_be_empty()
    enter_key(page, "viewer")
    expect(page.get_by_label("Reachable nodes")).to_contain_text("3 of 3")
    page.reload()
    expect(page.get_by_label("Healthy shards")).to_contain_text("1 of 1")
    expect(page.get_by_role("alert")).to_be_hidden()


def test_names_stay_text(page):
    enter_key(page, "viewer")
    expect(page.get_by_role("heading", name=f"Collection {MARKUP}")).to_be_visible()
    for table in ["Nodes by rack", "Generations"]:
        expect(page.get_by_label(table)).to_contain_text(MARKUP)
    expect(page.locator("img")).to_have_count(0)


def wait_for_refresh(page):
    header = page.locator("#updated")
    expect(header).not_to_have_text(header.inner_text())


def test_refresh_adds_no_load_and_keeps_the_selection(page):
    enter_key(page, "viewer")
    expect(page.get_by_label("Generations")).to_be_visible()
    page.get_by_role("heading", name="Racks").select_text()
    wait_for_refresh(page)
    wait_for_refresh(page)
    assert page.evaluate("getSelection().toString()") == "Racks"
    assert "no recent requests" in page.get_by_label("Read p99").inner_text()


def find_row(page, table, cause):
    return page.get_by_label(table).get_by_role("row").filter(has_text=cause)


def wait_for_refusal_rate(page, cause, send_request):
    """Repeats a request until the page has a rate for `cause`, and returns that row's cells."""
    row = find_row(page, "Refusals by cause", cause)

    def send_and_find_row():
        for _ in range(5):
            send_request()
        return row.get_by_role("cell").all_inner_texts()

    return wait_until(send_and_find_row)


@pytest.mark.parametrize("uses_proxy", [False, True])
def test_rate_limit_is_not_shown_as_an_overloaded_node(page, nodes, proxy, uses_proxy):
    enter_key(page, "viewer")
    with (proxy if uses_proxy else nodes[1]).connect("limited") as client:
        cells = wait_for_refusal_rate(
            page, "RATE_LIMITED", lambda: client.post(f"{PATH}/points/count", json={})
        )
    assert cells[1] == "\N{EN DASH}"
    expect(find_row(page, "Refusals by tenant", "RATE_LIMITED").first).to_contain_text(MARKUP)
    assert page.get_by_label("Refusals", exact=True).locator(".degraded").is_visible()
    assert "OVERLOADED" not in page.get_by_role("main").inner_text()
    line = page.get_by_label("Requests chart").locator("path.failed")
    expect(line).to_have_attribute("d", re.compile(r"L[\d.]+ 0\.0"))


@pytest.mark.parametrize(
    ("generation", "cause"), [(MARKUP, "GENERATION_INCOMPLETE"), ("v0", "GENERATION_NOT_FOUND")]
)
def test_refused_queries_of_a_proxy_are_shown(page, proxy, generation, cause):
    enter_key(page, "viewer")
    query = {"query": [0] * DIMENSION, "using": generation}
    with proxy.connect("viewer") as client:

        def query_and_find_proxy_rate():
            cells = wait_for_refusal_rate(
                page, cause, lambda: client.post(f"{PATH}/points/query", json=query)
            )
            return cells[4] != "0"

        wait_until(query_and_find_proxy_rate)
        assert f'cause="{cause}",collection=' in client.get("/metrics").text
    tile = page.get_by_label("Refusals", exact=True)
    expect(tile).to_contain_text(cause)
    expect(tile.locator(".failed")).to_be_visible()


def test_queries_of_a_deactivated_generation_are_shown_with_their_tenant(page, nodes, admin):
    enter_key(page, "viewer")
    path, parameters = "/collections/migrated", {"size": 1, "distance": "Dot"}
    admin.put(path, json={"vectors": parameters, "sharding_method": "custom"}).raise_for_status()
    admin.put(f"{path}/shards", json={"shard_key": MARKUP}).raise_for_status()
    admin.post(f"/raftvec{path}/rename-generation", json={"name": "v1"}).raise_for_status()
    admin.put(f"/raftvec{path}/generations/v2", json=parameters).raise_for_status()
    for action in ["v2/activate", "v1/deactivate"]:
        admin.post(f"/raftvec{path}/generations/{action}", json={}).raise_for_status()

    def send_query():
        response = admin.post(f"{path}/points/query", json={"shard_key": MARKUP, "query": [1]})
        assert response.status_code == 409

    wait_for_refusal_rate(page, "GENERATION_CONFLICT", send_query)
    row = find_row(page, "Refusals by tenant", "GENERATION_CONFLICT")
    expect(row).to_contain_text(f"migrated{MARKUP}")
    expect(row).to_contain_text("has been deactivated")
    expect(page.get_by_label("Refusals", exact=True).locator(".failed")).to_be_visible()
    expect(page.locator("img")).to_have_count(0)

    with nodes[0].connect("tenant") as client:
        query = {"shard_key": "other", "query": [1]}
        assert client.post(f"{path}/points/query", json=query).status_code == 403
        for route in ["/raftvec/cluster", "/metrics"]:
            assert client.get(route).status_code == 403
    assert 'tenant="other"' not in admin.get("/metrics").text
    admin.delete(path).raise_for_status()


def test_coverage_recall_and_latency_are_shown(page, admin):
    enter_key(page, "viewer")
    rows = page.get_by_label("Generations").get_by_role("row")
    expect(rows.filter(has_text="v1")).to_contain_text("30,000 of 30,000 items")
    expect(rows.filter(has_text="inactive")).to_contain_text("Euclid0 of 30,000 items")
    expect(page.get_by_label("Measured recall")).to_contain_text(re.compile(r"0\.9\d\d|1\.000"))

    def query_and_find_latency():
        admin.post(f"{PATH}/points/query", json={"query": 1, "using": "v1"}).raise_for_status()
        admin.post(f"{PATH}/points/delete", json={"points": [ITEM_COUNT]}).raise_for_status()
        tiles = [page.get_by_label(label).inner_text() for label in ["Read p99", "Write p99"]]
        return all(re.search(r"median [\d.,]+ ms", text) for text in tiles)

    wait_until(query_and_find_latency)


def test_failure_and_recovery_are_shown(page, nodes):
    enter_key(page, "viewer")
    for node in nodes[1:]:
        node.kill()
    expect(page.get_by_label("Nodes by rack")).to_contain_text("n3 down")
    expect(page.get_by_label("Healthy shards")).to_contain_text("1 without a majority")
    expect(page.get_by_role("main")).to_contain_text("Coverage is unavailable")
    outage = (
        page.get_by_label("Groups that do not serve").get_by_role("row").filter(has_text="shard 0")
    )
    expect(outage).to_contain_text(re.compile(r"needs an operator.*n[23]"))
    item_cell = page.get_by_label("Shards", exact=True).first.get_by_role("cell").nth(2)
    expect(item_cell).to_have_text("\N{EN DASH}")

    nodes[1].start()
    nodes[1].wait_until_ready()
    shutil.rmtree(nodes[2].data_directory)
    nodes[2].start()
    progress = re.compile(r"n3.*transferring.*[\d.]+ of [\d.]+ MB")
    expect(page.get_by_label("Recovering replicas")).to_contain_text(progress)
    expect(page.get_by_label("Healthy shards")).to_contain_text("1 of 1")
    expect(page.get_by_label("Recovering replicas")).to_be_hidden()


def test_load_and_moves_are_shown(page, admin):
    enter_key(page, "viewer")
    tenants_path = "/collections/tenants"
    body = {"vectors": {"size": 1, "distance": "Dot"}, "sharding_method": "custom"}
    admin.put(tenants_path, json={**body, "shard_number": 2}).raise_for_status()
    upsert = {"shard_key": MARKUP, "points": [{"id": 1, "vector": [1]}]}
    admin.put(f"{tenants_path}/points", json=upsert).raise_for_status()

    def query_and_find_tenant():
        query = {"shard_key": MARKUP, "query": [1]}
        admin.post(f"{tenants_path}/points/query", json=query).raise_for_status()
        return page.get_by_label("Busiest tenants").filter(has_text=MARKUP).count() == 1

    wait_until(query_and_find_tenant)
    settings = {"paused": True, "collection": "tenants", "replication_factor": 2}
    admin.post("/raftvec/cluster/placement", json=settings).raise_for_status()
    expect(page.get_by_label("Moves of replicas")).to_contain_text("replication_factor")
    expect(page.get_by_text("balancing is paused")).to_be_visible()
    move = {"shard_key": MARKUP, "shard_indexes": [0, 1]}
    admin.post(f"/raftvec{tenants_path}/move-tenant", json=move).raise_for_status()
    expect(page.get_by_label("Moves of tenants")).to_contain_text("finished")
    expect(page.locator("img")).to_have_count(0)

    generation_path = f"/raftvec{tenants_path}/generations/v2"
    admin.post(f"/raftvec{tenants_path}/rename-generation", json={"name": "v1"}).raise_for_status()
    admin.put(generation_path, json=body["vectors"]).raise_for_status()
    admin.put(f"{tenants_path}/shards", json={"shard_key": "new"}).raise_for_status()
    admin.post(f"{generation_path}/activate", json={"shard_key": "new"}).raise_for_status()
    expect(page.get_by_label("Collection tenants")).to_contain_text("active for 1 of 2 tenants")
