"""Expected failures: the README's known issues that have no script in known_issues/."""

import time

import pytest
from local_cluster import run_cluster, wait_until


class KnownIssueError(Exception):
    """Only this is an expected failure, so that a failed set-up fails the run."""


pytestmark = pytest.mark.xfail(
    raises=KnownIssueError, strict=True, reason="a known issue of the README"
)


def create_collection(http, path, dimension):
    body = {"vectors": {"size": dimension, "distance": "Euclid"}}
    http.put(path, json=body).raise_for_status()


def has_demoted_voter(http):
    nodes = http.get("/raftvec/cluster").json()["result"]["nodes"]
    return any((node.get("catalog_replica") or {}).get("demoted_node_id") for node in nodes)


def test_catalog_recovers_when_a_demoted_voter_restores_the_majority(binary, tmp_path):
    with run_cluster(binary, tmp_path) as cluster, cluster.nodes[0].connect() as http:
        create_collection(http, "/collections/first", 1)
        cluster.nodes[1].kill()
        wait_until(lambda: has_demoted_voter(http))
        cluster.nodes[2].kill()
        cluster.nodes[1].start()
        body = {"vectors": {"size": 1, "distance": "Dot"}, "replication_factor": 1}
        response = http.put("/collections/second", json=body, params={"timeout": 20})
        deadline = time.monotonic() + 20
        while not response.is_success and time.monotonic() < deadline:
            time.sleep(1)
            response = http.put("/collections/second", json=body, params={"timeout": 20})
        if not response.is_success:
            raise KnownIssueError(response.text)
