"""A move whose copy takes seconds, during leader changes and payload edits."""

import itertools
import random
import re
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cluster import run_cluster, wait_until

PATH, ADMIN_PATH = "/collections/passages", "/raftvec/collections/passages"
ROW_COUNT, BATCH_SIZE, GROUP_COUNT, DIMENSION = 60_000, 2_000, 4, 768
ROUND_PATTERN = re.compile(r"a round of a move ended.*?row_count\D*(\d+).*is_final\W*(true|false)")


def build_upsert(point_ids):
    points = [
        {
            "id": point_id,
            "vector": list(random.Random(point_id).randbytes(DIMENSION)),  # noqa: S311
            "payload": {"group": point_id % GROUP_COUNT},
        }
        for point_id in point_ids
    ]
    return {"shard_key": "acme", "points": points}


def load_tenant(client):
    """Returns the tenant's home shard."""
    vectors = {"size": DIMENSION, "distance": "Cosine"}
    body = {"vectors": vectors, "shard_number": 2, "sharding_method": "custom"}
    client.put(PATH, json=body).raise_for_status()
    for first_id in range(0, ROW_COUNT, BATCH_SIZE):
        body = build_upsert(range(first_id, first_id + BATCH_SIZE))
        client.put(f"{PATH}/points", json=body).raise_for_status()
    return get_layout(client)["shard_indexes"][0]


def get_layout(client):
    return client.get(f"{ADMIN_PATH}/layouts").raise_for_status().json()["result"]["tenants"][0]


def has_state(client, *states):
    return get_layout(client)["move"]["state"] in states


def start_move(client, target_shard):
    body = {"shard_key": "acme", "shard_indexes": [target_shard]}
    client.post(f"{ADMIN_PATH}/move-tenant", json=body).raise_for_status()
    wait_until(lambda: not has_state(client, "pending"))


def find_leader(cluster, client, shard_index):
    for status in client.get("/raftvec/cluster").raise_for_status().json()["result"]["nodes"]:
        for replica in status["replicas"]:
            key = replica["collection"], replica["shard_index"]
            if key == ("passages", shard_index) and replica["is_leader"]:
                return next(node for node in cluster.nodes if node.name == status["node"]["name"])
    return None


def list_rounds(cluster):
    """Lists the row count of each round of over 1,000 rows, and whether the tenant was frozen."""
    logs = "".join(node.log_path.read_text() for node in cluster.nodes)
    return [(int(count), is_final == "true") for count, is_final in ROUND_PATTERN.findall(logs)]


def check_finished_move(client, target_shard):
    """Returns the move."""
    wait_until(lambda: has_state(client, "finished", "failed"))
    layout = get_layout(client)
    assert layout["shard_indexes"] == [target_shard], layout
    response = client.post(f"{PATH}/points/count", json={"shard_key": "acme"})
    assert response.json()["result"]["count"] == ROW_COUNT
    return layout["move"]


@pytest.mark.extended
def test_leader_change_costs_a_move_no_attempt(binary, tmp_path):
    with run_cluster(binary, tmp_path) as cluster:
        with cluster.nodes[0].connect() as client:
            home = load_tenant(client)
        for target, stops_leader in [(1 - home, False), (home, True)]:
            with cluster.nodes[0].connect() as client:
                leader = wait_until(lambda: find_leader(cluster, client, home))
            others = [node for node in cluster.nodes if node is not leader]
            with others[0].connect() as client:
                start_move(client, target)
                (leader.kill if stops_leader else leader.pause)()
                # A linearizable read of the home shard succeeds only once it has another leader.
                assert has_state(client, "copying")
                if not stops_leader:
                    leader.resume()
                tenant_move = check_finished_move(client, target)
            assert tenant_move["failed_attempt_count"] == 0, tenant_move
            assert bool(tenant_move["error"]) == stops_leader, tenant_move


@pytest.mark.extended
def test_edits_by_filter_do_not_prolong_the_freeze(binary, tmp_path):
    with (
        run_cluster(binary, tmp_path, racks=["r1"]) as cluster,
        cluster.nodes[0].connect() as client,
        ThreadPoolExecutor() as executor,
    ):
        target = 1 - load_tenant(client)

        def edit_payloads(group):
            condition = {"key": "group", "match": {"value": group}}
            for index in itertools.count():
                body = {"shard_key": "acme", "filter": {"must": [condition]}}
                response = client.post(
                    f"{PATH}/points/payload", json=body | {"payload": {"tag": index}}
                )
                assert response.status_code in (200, 429, 503), response.text
                if response.is_success and has_state(client, "finished", "failed"):
                    return condition, index
                time.sleep(0.05)
            raise AssertionError

        start_move(client, target)
        edits = [executor.submit(edit_payloads, group) for group in range(GROUP_COUNT)]
        while not has_state(client, "finished", "failed"):
            client.put(f"{PATH}/points", json=build_upsert([0])).raise_for_status()
        assert check_finished_move(client, target)["failed_attempt_count"] == 0
        rounds = list_rounds(cluster)
        assert {is_final for _, is_final in rounds} == {False}, rounds
        # The upserts replace an item of the first group.
        for condition, index in [edit.result() for edit in edits][1:]:
            must = [condition, {"key": "tag", "match": {"value": index}}]
            body = {"shard_key": "acme", "filter": {"must": must}}
            response = client.post(f"{PATH}/points/count", json=body)
            assert response.json()["result"]["count"] == ROW_COUNT // GROUP_COUNT
