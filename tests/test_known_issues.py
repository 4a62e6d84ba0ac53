"""Expected failures: the README's known issues that have no script in known_issues/."""

import time

import pytest
from local_cluster import run_cluster

pytestmark = pytest.mark.xfail(reason="a known issue of the README")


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
