"""Warnings about a collection that survives no failure."""

import subprocess

import pytest
from local_cluster import wait_until


@pytest.mark.parametrize("replication_factor", [1, 2, 3])
def test_collection_with_too_few_replicas_gets_a_warning(
    binary, cluster, http, collection, replication_factor
):
    body = {"vectors": {"size": 2, "distance": "Dot"}, "replication_factor": replication_factor}
    response = http.put(f"/collections/{collection}", json=body).raise_for_status()
    command = [binary, "cluster", "status", f"--url={cluster.nodes[0].url}"]
    report = subprocess.check_output(command, text=True)
    http.delete(f"/collections/{collection}").raise_for_status()
    text = f"replication_factor {replication_factor}"

    def has_warning(output):
        return any(collection in line and text in line for line in output.splitlines())

    is_expected = replication_factor < 3
    assert (text in response.headers.get("x-raftvec-warning", "")) == is_expected
    assert has_warning(report) == is_expected
    if is_expected:
        wait_until(lambda: any(has_warning(node.log_path.read_text()) for node in cluster.nodes))
