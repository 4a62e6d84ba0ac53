"""Aliases of collections, through every node and a proxy."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
from local_cluster import GRPC_PORT, TIMEOUT_S, Cluster, Server, run_cluster, run_proxy
from qdrant_client import QdrantClient, models
from qdrant_client.http.exceptions import UnexpectedResponse


def connect(server: Server, *, prefers_grpc: bool = False) -> QdrantClient:
    return QdrantClient(
        server.url, grpc_port=GRPC_PORT, prefer_grpc=prefers_grpc, timeout=TIMEOUT_S
    )


def create_collection(client: QdrantClient, name: str, point_count: int) -> None:
    client.create_collection(name, models.VectorParams(size=1, distance=models.Distance.DOT))
    client.upsert(name, [models.PointStruct(id=id_, vector=[1]) for id_ in range(point_count)])


def update_aliases(client: QdrantClient, *actions: dict[str, Any]) -> None:
    client.update_collection_aliases(
        models.ChangeAliasesOperation.model_validate({"actions": actions}).actions
    )


def create_alias(alias: str, collection: str) -> dict[str, Any]:
    return {"create_alias": {"alias_name": alias, "collection_name": collection}}


def list_aliases(client: QdrantClient) -> dict[str, str]:
    return {alias.alias_name: alias.collection_name for alias in client.get_aliases().aliases}


def test_acknowledged_switch_is_seen_by_every_router_and_survives_a_restart(
    binary: Path, tmp_path: Path
) -> None:
    with (
        run_cluster(binary, tmp_path) as cluster,
        run_proxy(binary, tmp_path, cluster.nodes) as proxy,
    ):
        proxy.wait_until_ready()
        clients = [*map(connect, cluster.nodes), connect(proxy, prefers_grpc=True)]

        def count_points() -> set[int]:
            return {client.count("live").count for client in clients}

        # Every router caches a collection whose name then becomes the alias.
        for point_count, name in enumerate(["live", "blue", "green"], start=1):
            create_collection(clients[0], name, point_count)
        assert count_points() == {1}
        clients[0].delete_collection("live")
        update_aliases(clients[0], create_alias("live", "blue"))
        assert count_points() == {2}

        with ThreadPoolExecutor() as executor:
            deletion = {"delete_alias": {"alias_name": "live"}}
            switch = executor.submit(
                update_aliases, clients[3], deletion, create_alias("live", "green")
            )
            while not switch.done():
                assert count_points() <= {2, 3}
            switch.result()
        assert count_points() == {3}
        clients[3].delete("live", [0])
        assert [clients[1].count(name).count for name in ("blue", "green")] == [2, 2]

        for node in cluster.nodes:
            node.kill()
            node.start()
        for node in cluster.nodes:
            node.wait_until_ready()
        assert list_aliases(clients[3]) == {"live": "green"}
        assert clients[2].get_collection("live").points_count == clients[2].count("green").count


@pytest.mark.parametrize("has_idempotency_key", [False, True])
def test_alias_does_not_reach_a_new_collection_with_the_name_of_its_deleted_one(
    binary: Path, tmp_path: Path, *, has_idempotency_key: bool
) -> None:
    key_path = tmp_path / "keys"
    key_path.write_text("admin-key\n")
    arguments = [f"--api-key-file={key_path}"]
    with (
        run_cluster(binary, tmp_path, arguments=arguments, admin_key="admin-key") as cluster,
        run_proxy(binary, tmp_path, cluster.nodes) as proxy,
        proxy.connect("admin-key") as http,
    ):
        proxy.wait_until_ready()
        client = QdrantClient(
            cluster.nodes[0].url, headers={"api-key": "admin-key"}, timeout=TIMEOUT_S
        )
        create_collection(client, "blue", 1)
        update_aliases(client, create_alias("live", "blue"))
        http.post("/collections/live/points/count", json={}).raise_for_status()
        client.delete_collection("blue")
        create_collection(client, "blue", 1)
        response = http.put(
            "/collections/live/points",
            json={"points": [{"id": 7, "vector": [1]}]},
            headers={"idempotency-key": "1"} if has_idempotency_key else {},
        )
        assert (response.status_code, client.count("blue").count) == (404, 1)


def test_names_stay_distinct_and_refused_changes_apply_nothing(
    cluster: Cluster, collection: str
) -> None:
    client, alias = connect(cluster.nodes[0]), f"{collection}-alias"
    create_collection(client, collection, 1)
    update_aliases(
        client,
        create_alias("first", collection),
        {"rename_alias": {"old_alias_name": "first", "new_alias_name": alias}},
    )
    other = create_alias("other", collection)
    for expected_status, call in [
        (409, lambda: create_collection(client, alias, 0)),
        (409, lambda: update_aliases(client, other, create_alias(collection, collection))),
        (404, lambda: update_aliases(client, other, create_alias("chained", alias))),
        (400, lambda: update_aliases(client, other, create_alias("", collection))),
    ]:
        with pytest.raises(UnexpectedResponse) as error:
            call()
        assert error.value.status_code == expected_status
    assert not client.delete_collection(alias)
    assert client.collection_exists(alias)
    assert [entry.alias_name for entry in client.get_collection_aliases(collection).aliases] == [
        alias
    ]
    assert client.delete_collection(collection)
    assert list_aliases(client) == {}
    assert not client.collection_exists(alias)
