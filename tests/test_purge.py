"""The purge status of deleted items."""

import time

from local_cluster import run_cluster, wait_until

POINTS = "/collections/first/points"


def write_and_delete_item(http):
    """Returns the Unix time after the deletion was acknowledged."""
    body = {"vectors": {"size": 1, "distance": "Euclid"}}
    http.put("/collections/first", json=body).raise_for_status()
    point = {"id": 1, "vector": [1], "payload": {"text": "confidential"}}
    http.put(POINTS, json={"points": [point]}).raise_for_status()
    http.post(f"{POINTS}/delete", json={"points": [1]}).raise_for_status()
    return time.time()


def get_purge_status(http):
    return http.get("/raftvec/cluster").json()["result"]["purge"]


def test_purge_status_covers_a_deleted_item(binary, tmp_path):
    arguments = ["--purge-interval-s=2"]
    with (
        run_cluster(binary, tmp_path, arguments=arguments) as cluster,
        cluster.nodes[0].connect() as http,
    ):
        deletion_time = write_and_delete_item(http)
        wait_until(lambda: get_purge_status(http)["items_purged_before_time_s"] > deletion_time)
        for node in cluster.nodes:
            node.kill()
        paths = [path for node in cluster.nodes for path in node.data_directory.rglob("*")]
        assert not any(path.is_file() and b"confidential" in path.read_bytes() for path in paths)


def test_purge_status_does_not_cover_an_item_that_awaits_its_interval(binary, tmp_path):
    with run_cluster(binary, tmp_path) as cluster, cluster.nodes[0].connect() as http:
        deletion_time = write_and_delete_item(http)
        time.sleep(2)
        status = wait_until(lambda: (status := get_purge_status(http))["is_complete"] and status)
        assert status["items_purged_before_time_s"] < deletion_time
