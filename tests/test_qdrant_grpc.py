"""Qdrant's Python client over gRPC, through a node and a proxy. REST gives the expected results."""

import gzip
import json
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import grpc
import httpx
import pytest
from local_cluster import GRPC_PORT, TIMEOUT_S, Server, run_cluster, run_proxy
from qdrant_client import QdrantClient, models
from qdrant_client import grpc as messages
from qdrant_client.common.client_exceptions import ResourceExhaustedResponse

pytestmark = pytest.mark.filterwarnings("ignore:Api key is used with an insecure connection")

KEYS = {
    "admin-key": {"role": "admin"},
    "reader-key": {"role": "read-only"},
    "acme-key": {"role": "read-write", "tenants": ["acme"]},
    "limited-key": {"role": "read-only", "max_requests_per_s": 1},
}
UUID = "5c56c793-69f3-4fbf-87e6-c4bf54c28c26"
ACME: dict[str, Any] = {"shard_key_selector": "acme"}


@pytest.fixture(scope="module")
def servers(binary: Path, tmp_path_factory: pytest.TempPathFactory) -> Iterator[dict[str, Server]]:
    directory = tmp_path_factory.mktemp("grpc")
    key_path = directory / "api-keys"
    key_path.write_text("".join(f"{key} {json.dumps(role)}\n" for key, role in KEYS.items()))
    arguments = [f"--api-key-file={key_path}"]
    with (
        run_cluster(binary, directory, arguments=arguments, admin_key="admin-key") as cluster,
        run_proxy(binary, directory, cluster.nodes) as proxy,
    ):
        proxy.wait_until_ready()
        yield {"node": cluster.nodes[0], "proxy": proxy}


@pytest.fixture(params=["node", "proxy"])
def server(servers: dict[str, Server], request: pytest.FixtureRequest) -> Server:
    return servers[request.param]


def connect(server: Server, key: str = "admin-key", **options: Any) -> QdrantClient:
    options = {"prefer_grpc": True, "grpc_port": GRPC_PORT, "timeout": TIMEOUT_S} | options
    return QdrantClient(server.url, api_key=key, **options)


def create_point(number: int) -> models.PointStruct:
    return models.PointStruct(
        id=number or UUID,
        vector={
            "dense": [number / 8, 0.5],
            "text": models.Document(text=f"error E{number % 3} " * number, model="qdrant/bm25"),
        },
        payload={
            "number": number,
            "group": [-1, 2, "c"][number % 3],
            "date": f"2026-01-{number + 1:02}T00:00:00Z",
            "other": {"null": None, "list": [1.0, True, "é"], "empty": {}},
        },
    )


def fill_collection(client: QdrantClient, name: str) -> None:
    client.create_collection(
        name,
        {"dense": models.VectorParams(size=2, distance=models.Distance.EUCLID)},
        sparse_vectors_config={"text": models.SparseVectorParams(modifier=models.Modifier.IDF)},
        sharding_method=models.ShardingMethod.CUSTOM,
        shard_number=1,
    )
    client.create_shard_key(name, "acme")
    client.create_payload_index(name, "number", models.PayloadSchemaType.INTEGER)
    client.upsert(name, [create_point(number) for number in range(12)], **ACME)


@pytest.fixture
def client(server: Server, collection: str) -> Iterator[QdrantClient]:
    # The client would otherwise run the model itself.
    client = connect(server, cloud_inference=True)
    fill_collection(client, collection)
    yield client
    client.delete_collection(collection)


def create_filter(**clauses: Any) -> models.Filter:
    return models.Filter.model_validate(clauses)


def round_floats(result: Any) -> Any:
    """JSON has the shortest decimal of a float32, and gRPC its exact value."""
    text = json.dumps(result, default=lambda model: model.model_dump(mode="json"))
    return json.loads(text, parse_float=lambda number: f"{float(number):.4f}")


def test_reads_equal_those_of_rest(server: Server, client: QdrantClient, collection: str) -> None:
    dense: dict[str, Any] = {"query": [0.3, 0.5], "using": "dense"}
    text = models.Document(text="E1", model="qdrant/bm25", options={"k": 1.5})
    prefetch = [models.Prefetch(**dense), models.Prefetch(query=text, using="text")]
    formula = models.FormulaQuery.model_validate(
        {"formula": {"sum": ["$score", {"neg": "number"}]}}
    )
    condition = create_filter(
        must=[{"key": "date", "range": {"gte": "2026-01-03T00:00:00Z"}}],
        should=[{"key": "group", "match": {"any": [2, 7]}}, {"has_id": [3, UUID]}],
        must_not=[{"key": "number", "range": {"gt": 9.5}}, {"is_null": {"key": "group"}}],
    )
    mmr = models.NearestQuery(nearest=[0.3, 0.5], mmr=models.Mmr(diversity=0.75))
    queries: list[dict[str, Any]] = [
        dense | {"with_vectors": True, "offset": 1, "score_threshold": 0.5},
        dense | {"query_filter": condition, "with_payload": ["other.list"]},
        {"query": 3, "using": "dense", "with_payload": False},
        {"query": mmr, "using": "dense"},
        {"prefetch": prefetch, "query": models.FusionQuery(fusion=models.Fusion.DBSF)},
        {"prefetch": prefetch[0], "query": formula},
    ]
    batch = [models.QueryRequest(**dense, limit=limit, shard_key="acme") for limit in (1, 2)]

    def read_all(client: QdrantClient) -> list[Any]:
        info = client.get_collection(collection)
        return [
            *(client.query_points(collection, **query, **ACME).points for query in queries),
            client.query_batch_points(collection, batch),
            client.query_points_groups(collection, "group", **dense, **ACME).groups,
            client.retrieve(collection, [UUID, 2], with_vectors=["dense"], **ACME),
            client.scroll(collection, limit=3, offset=2, **ACME),
            client.count(collection, condition, **ACME).count,
            client.list_shard_keys(collection),
            client.collection_exists(collection),
            client.get_collections().collections,
            [info.points_count, info.payload_schema, info.config.params.vectors],
            [info.config.params.sparse_vectors, info.config.params.sharding_method],
        ]

    expected = read_all(connect(server, prefer_grpc=False, cloud_inference=True))
    assert all(expected)
    assert round_floats(read_all(client)) == round_floats(expected)


def test_writes_equal_those_of_rest(server: Server, client: QdrantClient, collection: str) -> None:
    def write_all(client: QdrantClient, name: str) -> Any:
        client.set_payload(name, {"a": 1}, [1, 2], key="other", **ACME)
        client.overwrite_payload(name, {"b": [2.5]}, [3], **ACME)
        client.delete_payload(name, ["date"], create_filter(must={"has_id": [4]}), **ACME)
        client.clear_payload(name, [5], **ACME)
        client.delete(name, [6, UUID], **ACME)
        client.update_vectors(name, [models.PointVectors(id=7, vector={"dense": [9, 9]})], **ACME)
        points = [create_point(1), create_point(20)]
        client.upsert(name, points, update_mode=models.UpdateMode.INSERT_ONLY, **ACME)
        old_points = models.FilterSelector(
            filter=create_filter(must={"has_id": [8, 9]}), shard_key="acme"
        )
        new_points = models.PointsList(points=[create_point(9)], shard_key="acme")
        edit = models.SetPayload(payload={"c": 1}, points=[9], shard_key="acme")
        operations = [
            models.DeleteOperation(delete=old_points),
            models.UpsertOperation(upsert=new_points),
            models.SetPayloadOperation(set_payload=edit),
        ]
        assert len(client.batch_update_points(name, operations)) == len(operations)
        client.delete_payload_index(name, "number")
        records = client.scroll(name, limit=100, with_vectors=True, **ACME)
        client.delete_shard_key(name, "acme")
        info = client.get_collection(name)
        return round_floats([records, info.payload_schema, info.points_count])

    rest, name = connect(server, prefer_grpc=False, cloud_inference=True), f"{collection}-rest"
    fill_collection(rest, name)
    assert write_all(client, collection) == write_all(rest, name)
    assert client.delete_collection(name)


def get_error(call: Callable[[], object]) -> tuple[str, str]:
    with pytest.raises(grpc.RpcError) as error:
        call()
    return error.value.code().name, error.value.details()


def test_keys_limit_roles_tenants_and_rates(
    server: Server, client: QdrantClient, collection: str
) -> None:
    tenant = connect(server, "acme-key")
    assert tenant.count(collection) == client.count(collection, **ACME)
    for expected_code, call in [
        ("PERMISSION_DENIED", lambda: tenant.count(collection, shard_key_selector="other")),
        ("PERMISSION_DENIED", lambda: tenant.delete_collection(collection)),
        (
            "PERMISSION_DENIED",
            lambda: connect(server, "reader-key").delete(collection, [1], **ACME),
        ),
        ("UNAUTHENTICATED", lambda: connect(server, "unknown-key").get_collections()),
    ]:
        assert get_error(call)[0] == expected_code
    limited = connect(server, "limited-key")
    with pytest.raises(ResourceExhaustedResponse):
        _ = [limited.count(collection, **ACME) for _ in range(100)]


def test_metadata_carries_tenant_token_and_idempotency_key(
    client: QdrantClient, collection: str
) -> None:
    def upsert_point(value: float) -> dict[str, str]:
        vector = messages.Vector(dense=messages.DenseVector(data=[value, 0]))
        vectors = messages.Vectors(vectors=messages.NamedVectors(vectors={"dense": vector}))
        point = messages.PointStruct(id=messages.PointId(num=50), vectors=vectors)
        _, call = client.grpc_points.Upsert.with_call(
            messages.UpsertPoints(collection_name=collection, points=[point], timeout=TIMEOUT_S),
            metadata=[("x-raftvec-tenant", "acme"), ("idempotency-key", "1")],
        )
        return dict(call.initial_metadata())

    def count_points(token: str) -> int:
        request = messages.CountPoints(collection_name=collection, timeout=TIMEOUT_S)
        metadata = [("x-raftvec-tenant", "acme"), ("x-raftvec-session", token)]
        return int(client.grpc_points.Count(request, metadata=metadata).result.count)

    assert count_points(upsert_point(1)["x-raftvec-session"]) == 13
    assert get_error(lambda: count_points("malformed"))[0] == "INVALID_ARGUMENT"
    client.delete(collection, [50], **ACME)
    upsert_point(1)
    assert not client.retrieve(collection, [50], **ACME)
    # The same key with another vector is another write.
    upsert_point(2)
    assert client.retrieve(collection, [50], **ACME)


def test_unsupported_methods_and_fields_are_named(client: QdrantClient, collection: str) -> None:
    geo = {"key": "a", "geo_radius": {"center": {"lon": 0, "lat": 0}, "radius": 1}}
    sample = models.SampleQuery(sample=models.Sample.RANDOM)
    for expected_code, expected_text, call in [
        ("UNIMPLEMENTED", "SearchMatrixPairs", lambda: client.search_matrix_pairs(collection)),
        (
            "INVALID_ARGUMENT",
            "geo_radius",
            lambda: client.count(collection, create_filter(must=geo)),
        ),
        ("INVALID_ARGUMENT", "sample", lambda: client.query_points(collection, sample)),
    ]:
        code, details = get_error(call)
        assert code == expected_code
        assert expected_text in details


def test_bodies_may_be_compressed(server: Server, client: QdrantClient, collection: str) -> None:
    compressing = connect(server, grpc_compression=grpc.Compression.Gzip)
    compressing.overwrite_payload(collection, {"text": "a" * 100_000}, [1], **ACME)
    assert client.retrieve(collection, [1], **ACME)[0].payload == {"text": "a" * 100_000}
    body = gzip.compress(b'{"shard_key": "acme"}' + b" " * 100_000)
    with server.connect("admin-key") as http:
        for encoding, content, expected_status, expected_text in [
            ("gzip", body, 200, '"count":12'),
            ("gzip", body[:-9], 400, "not valid gzip"),
            ("gzip", gzip.compress(b" " * (65 << 20)), 400, "after decompression"),
            ("br", body, 400, "only gzip"),
        ]:
            path, headers = (
                f"/collections/{collection}/points/count",
                {"content-encoding": encoding},
            )
            response = http.post(path, content=content, headers=headers)
            assert response.status_code == expected_status
            assert expected_text in response.text
        assert http.get("/collections", headers={"content-encoding": "gzip"}).is_success


def test_version_needs_no_key(server: Server) -> None:
    assert httpx.get(server.url).json()["title"] == "raftvec"


def test_datetime_range_without_bounds_matches_only_datetimes(servers):
    client = connect(servers["node"])
    client.create_collection("dates", models.VectorParams(size=1, distance=models.Distance.DOT))
    values = ["0000-01-01T00:00:00+01:00", "2024-06-15", 7, "text"]
    points = [
        models.PointStruct(id=index, vector=[1], payload={"created": value})
        for index, value in enumerate(values)
    ]
    client.upsert("dates", points)
    condition = models.FieldCondition(key="created", range=models.DatetimeRange())
    client.delete("dates", models.Filter(must_not=[condition]))
    assert [point.id for point in client.scroll("dates")[0]] == [0, 1]
    client.delete_collection("dates")
