"""Expected failures: the README's known issues that have no script in known_issues/."""

import time

import pytest
from local_cluster import run_cluster, wait_until

pytestmark = pytest.mark.xfail(reason="a known issue of the README")


@pytest.fixture
def private_http(binary, tmp_path):
    """An HTTP client for a new cluster. A timeout must leave no load on the shared one."""
    with run_cluster(binary, tmp_path) as cluster, cluster.nodes[0].connect() as http:
        yield http


def create_collection(http, path, dimension):
    body = {"vectors": {"size": dimension, "distance": "Euclid"}}
    http.put(path, json=body).raise_for_status()


def test_catalog_recovers_when_a_demoted_voter_restores_the_majority(binary, tmp_path):
    with run_cluster(binary, tmp_path) as cluster, cluster.nodes[0].connect() as http:
        create_collection(http, "/collections/first", 1)
        cluster.nodes[1].kill()
        time.sleep(25)  # A catalog voter is demoted after 15 s.
        cluster.nodes[2].kill()
        cluster.nodes[1].start()
        body = {"vectors": {"size": 1, "distance": "Dot"}, "replication_factor": 1}
        response = http.put("/collections/second", json=body, params={"timeout": 20})
        deadline = time.monotonic() + 20
        while not response.is_success and time.monotonic() < deadline:
            time.sleep(1)
            response = http.put("/collections/second", json=body, params={"timeout": 20})
        assert response.is_success, response.text


def test_first_declaration_of_a_recreated_tenant_can_be_repeated_after_a_move(private_http):
    http, path = private_http, "/raftvec/collections/first"
    vectors = {"size": 1, "distance": "Dot"}
    body = {"vectors": vectors, "shard_number": 3, "sharding_method": "custom"}
    http.put("/collections/first", json=body).raise_for_status()
    http.put(f"{path}/tenant-policy", json={"explicit": True}).raise_for_status()
    http.put("/collections/first/shards", json={"shard_key": "a"}).raise_for_status()
    http.delete(f"{path}/tenants/a").raise_for_status()

    def has_moved():
        layouts = http.get(f"{path}/layouts").json()["result"]["tenants"]
        return layouts[0]["move"]["state"] == "finished"

    declaration = {"expected_item_count": 6_000_000}
    http.put(f"{path}/tenants/a", json=declaration).raise_for_status()
    wait_until(has_moved)
    move = {"shard_key": "a", "shard_indexes": [0, 1, 2]}
    http.post(f"{path}/move-tenant", json=move).raise_for_status()
    wait_until(has_moved)
    response = http.put(f"{path}/tenants/a", json=declaration)
    assert response.is_success, response.text
