"""Unmodified qdrant-client gets the same results from raftvec as from its own in-memory engine."""

import uuid

import numpy as np
import pytest
from qdrant_client import QdrantClient, models
from qdrant_client.http.exceptions import UnexpectedResponse

DIMENSION = 20
POINT_COUNT = 200
VECTORS = np.random.default_rng(1).standard_normal((POINT_COUNT + 1, DIMENSION)).tolist()
QUERY_VECTOR = VECTORS[-1]
PARAMETERS = models.VectorParams(size=DIMENSION, distance="Cosine")
IS_RED = models.Filter(must=[{"key": "color", "match": {"value": "red"}}])
FILTERS = [
    None,
    IS_RED,
    models.Filter(must_not=[IS_RED], must=[{"key": "meta.price", "range": {"gt": 5, "lte": 40.5}}]),
    models.Filter(should=[{"key": "tags", "match": {"any": [1, 2]}}, {"has_id": [4, 8]}]),
    models.Filter(must=[{"key": "color", "match": {"except": ["red", "blue"]}}]),
    models.Filter(must=[{"is_empty": {"key": "tags"}}]),
]


def build_point(number):
    payload = {
        "color": ["red", "green", "blue"][number % 3],
        "tags": list(range(number % 4)),
        "meta": {"price": number / 2, "stock": number, "weights": VECTORS[number]},
    }
    return models.PointStruct(id=number, vector=VECTORS[number], payload=payload)


class ClientPair:
    """Makes each call on raftvec and on the reference."""

    def __init__(self, client, collection):
        self.clients = [client, QdrantClient(":memory:")]
        self.collection = collection

    def call(self, method, **arguments):
        return [getattr(client, method)(self.collection, **arguments) for client in self.clients]

    def assert_same_hits(self, **arguments):
        assert_same_points(*(result.points for result in self.call("query_points", **arguments)))

    def assert_same_contents(self):
        pages = self.call("scroll", limit=2 * POINT_COUNT, with_vectors=True)
        assert_same_points(*(points for points, _ in pages))


def assert_same_points(actual, expected):
    assert expected
    assert [point.id for point in actual] == [point.id for point in expected]
    for point, reference in zip(actual, expected, strict=True):
        assert point.payload == reference.payload
        assert point.vector == pytest.approx(reference.vector, abs=1e-5)
        assert getattr(point, "score", 0) == pytest.approx(getattr(reference, "score", 0), abs=1e-4)


@pytest.fixture
def distance():
    return "Cosine"


@pytest.fixture
def pair(qdrant, collection, distance):
    pair = ClientPair(qdrant, collection)
    parameters = models.VectorParams(size=DIMENSION, distance=distance)
    pair.call("create_collection", vectors_config=parameters, shard_number=3)
    pair.call("upload_points", points=[build_point(number) for number in range(POINT_COUNT)])
    return pair


@pytest.mark.parametrize("distance", ["Cosine", "Dot", "Euclid"])
def test_queries(pair):
    for query_filter in FILTERS:
        pair.assert_same_hits(query=QUERY_VECTOR, query_filter=query_filter)
        pair.assert_same_hits(query=3, query_filter=query_filter)
    pair.assert_same_hits(
        query=QUERY_VECTOR, offset=3, with_vectors=True, with_payload=["meta.price"]
    )
    hits = pair.call("query_points", query=QUERY_VECTOR)[0].points
    pair.assert_same_hits(query=QUERY_VECTOR, score_threshold=(hits[3].score + hits[4].score) / 2)
    for diversity in [0, 0.3, 0.9]:
        mmr = models.Mmr(diversity=diversity, candidates_limit=50)
        pair.assert_same_hits(query=models.NearestQuery(nearest=QUERY_VECTOR, mmr=mmr))
    for mmr, offset in [({}, 0), ({"candidates_limit": 10}, 4), ({"candidates_limit": 50}, 4)]:
        query = models.NearestQuery(nearest=QUERY_VECTOR, mmr=mmr)
        pair.assert_same_hits(query=query, offset=offset)
    requests = [models.QueryRequest(query=vector, with_payload=True) for vector in VECTORS[:5]]
    for actual, expected in zip(*pair.call("query_batch_points", requests=requests), strict=True):
        assert_same_points(actual.points, expected.points)


def test_query_without_a_vector_lists_items_in_id_order(pair):
    pair.assert_same_hits(query_filter=IS_RED, limit=3, offset=1)


def test_payload_indexes_are_listed_and_change_no_result(pair, qdrant, collection):
    keyword = models.KeywordIndexParams(type="keyword", is_tenant=True)
    for key, schema in [("color", keyword), ("meta.price", "float"), ("tags", "integer")]:
        qdrant.create_payload_index(collection, key, schema)
    qdrant.delete_payload_index(collection, "tags")
    schema = qdrant.get_collection(collection).payload_schema
    types = {key: index.data_type for key, index in schema.items()}
    assert types == {"color": "keyword", "meta.price": "float"}
    for condition in FILTERS:
        pair.assert_same_hits(query=QUERY_VECTOR, query_filter=condition)
        actual, expected = pair.call("count", count_filter=condition)
        assert actual == expected


def test_payload_edits_and_deletes(pair):
    for method, arguments in [
        ("set_payload", {"payload": {"color": "red", "new": QUERY_VECTOR}, "points": [1, 2]}),
        ("set_payload", {"payload": {"stock": 0}, "key": "meta", "points": IS_RED}),
        ("overwrite_payload", {"payload": {"only": True}, "points": [3, 4]}),
        ("delete_payload", {"keys": ["tags", "meta.price"], "points": IS_RED}),
        ("clear_payload", {"points_selector": [5, 6]}),
        ("delete", {"points_selector": [7, 8, 999]}),
        ("delete", {"points_selector": IS_RED}),
    ]:
        pair.call(method, **arguments)
        pair.assert_same_contents()


@pytest.mark.parametrize("mode", ["upsert", "insert_only", "update_only"])
def test_conditional_upsert(pair, mode):
    batch = models.Batch(ids=[0, 1, 999], vectors=3 * [QUERY_VECTOR], payloads=3 * [{"new": 1}])
    pair.call("upsert", points=batch, update_mode=mode, update_filter=IS_RED)
    pair.assert_same_contents()


def test_vector_updates(pair):
    for ids, condition in [([0, 1], IS_RED), ([2], None)]:
        points = [models.PointVectors(id=number, vector=QUERY_VECTOR) for number in ids]
        pair.call("update_vectors", points=points, update_filter=condition)
    pair.assert_same_contents()


def test_edit_with_a_missing_id_changes_nothing(pair, qdrant, collection):
    points = [models.PointVectors(id=number, vector=QUERY_VECTOR) for number in [1, 999]]
    with pytest.raises(UnexpectedResponse, match="id 999 does not exist"):
        qdrant.update_vectors(collection, points)
    with pytest.raises(UnexpectedResponse, match="id 999 does not exist"):
        qdrant.clear_payload(collection, [1, 999])
    pair.assert_same_contents()


def test_spellings_of_a_uuid_are_one_id(qdrant, collection):
    qdrant.create_collection(collection, PARAMETERS, shard_number=3)
    point_id = uuid.UUID(int=0xABCDEF << 64)
    for spelling in [point_id.hex, point_id.urn, str(point_id).upper()]:
        qdrant.upsert(collection, [models.PointStruct(id=spelling, vector=QUERY_VECTOR)])
    assert [point.id for point in qdrant.scroll(collection)[0]] == [str(point_id)]
    qdrant.delete(collection, models.Filter(must=[{"has_id": [point_id.hex]}]))
    assert qdrant.count(collection).count == 0


def test_named_vectors_and_shard_keys(qdrant, collection):
    qdrant.create_collection(collection, {"v1": PARAMETERS}, sharding_method="custom")
    for tenant, ids in [("a", [1, 2]), ("b", [2, 3])]:
        qdrant.create_shard_key(collection, tenant)
        vectors = {"v1": np.array([VECTORS[number] for number in ids])}
        qdrant.upload_collection(collection, vectors, ids=ids, shard_key_selector=tenant)
    qdrant.delete_shard_key(collection, "a")
    result = qdrant.query_points(collection, VECTORS[3], using="v1", shard_key_selector="b")
    assert [point.id for point in result.points] == [3, 2]
    assert qdrant.get_collection(collection).points_count == 2
