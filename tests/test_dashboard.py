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
    )
    # The limit makes a transfer last for several refreshes of the page.
    arguments = [f"--api-key-file={key_path}", "--max-transfer-mbit-s=8", "--recovery-budget-ms=1"]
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


def test_overload_is_shown_as_refusals(page, nodes):
    enter_key(page, "viewer")
    tile = page.get_by_label("Refusals", exact=True)
    with nodes[1].connect("limited") as client:

        def overload_and_find_refusals():
            for _ in range(20):
                client.post(f"{PATH}/points/count", json={})
            return tile.locator(".failed").count() == 1

        wait_until(overload_and_find_refusals)
    expect(page.get_by_label("Refusals by code")).to_contain_text("OVERLOADEDn2")
    line = page.get_by_label("Requests chart").locator("path.failed")
    expect(line).to_have_attribute("d", re.compile(r"L[\d.]+ 0\.0"))


@pytest.mark.parametrize(
    ("key", "generation", "expected_code"),
    [("limited", "v1", "OVERLOADED"), ("viewer", MARKUP, "GENERATION_INCOMPLETE")],
)
def test_refused_queries_of_a_proxy_are_shown(page, proxy, key, generation, expected_code):
    enter_key(page, "viewer")
    tile = page.get_by_label("Refusals", exact=True)
    query = {"query": [0] * DIMENSION, "using": generation}
    with proxy.connect(key) as client:

        def query_and_find_refusal():
            client.post(f"{PATH}/points/query", json=query)
            return expected_code in tile.inner_text()

        wait_until(query_and_find_refusal)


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
