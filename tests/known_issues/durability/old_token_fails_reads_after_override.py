"""After `force-rejoin` has shortened a log, a session's reads fail although its later writes are acknowledged.

`--control` reads with the token of a new session.
"""

import http.client
import json

from cluster_harness import IS_CONTROL, Cluster, run_main, wait_until

NODES = [0, 1, 2]
TOKEN_HEADER = "x-raftvec-session"


def upsert_with_token(cluster, point_id, token):
    connection = http.client.HTTPConnection("127.0.0.1", cluster.get_port(0), timeout=20)
    body = json.dumps({"points": [{"id": point_id, "vector": [1, 1]}]})
    connection.request(
        "PUT", "/collections/items/points", body, {TOKEN_HEADER: token} if token else {}
    )
    response = connection.getresponse()
    assert response.status == 200, f"upsert: status {response.status}: {response.read()}"
    return response.getheader(TOKEN_HEADER)


def run_scenario():
    with Cluster() as cluster:
        cluster.initialize_cluster(NODES)
        cluster.create_collection(0, "items", replication_factor=3)
        token = upsert_with_token(cluster, 0, None)
        cluster.kill_node(2)
        for point_id in range(1, 200):
            token = upsert_with_token(cluster, point_id, token)
        for node in (0, 1):
            cluster.kill_node(node)
            cluster.delete_disk(node)
        for node in NODES:
            cluster.start_node(node)
        wait_until(
            lambda: cluster.format_status(2).count("lost data and form") >= 4,
            30,
            "a wait for the override",
        )
        for selection in ("--catalog", "--collection=items"):
            cluster.check_command(2, "cluster", "force-rejoin", selection, "--accept-data-loss")
        cluster.wait_until_ready(NODES)
        token = upsert_with_token(cluster, 500, None if IS_CONTROL else token)
        status, content = cluster.send(
            0, "GET", "/collections/items/points/500", headers={TOKEN_HEADER: token}
        )
        return (
            []
            if status == 200
            else [f"a read with the token {token} of the last write got {status}: {content}"]
        )


run_main(run_scenario)
