"""Facets, orders, recommendations and structured filters, against qdrant-client's own engine."""

import random
from collections.abc import Iterator
from typing import Any

import pytest
from local_cluster import GRPC_PORT, TIMEOUT_S, Cluster
from qdrant_client import QdrantClient, models
from qdrant_client.http.exceptions import UnexpectedResponse

NAME = "help-center"
OTHER_NAME = "help-center-tickets"
POINT_COUNT = 300
Clients = tuple[QdrantClient, QdrantClient]


def create_points() -> list[models.PointStruct]:
    generator = random.Random(1)  # noqa: S311 - seeded test data

    def create_grant() -> Any:
        grant = {"group": generator.choice("abc"), "level": generator.randrange(3)}
        grant["scopes"] = [{"name": generator.choice("xy")} for _ in range(generator.randrange(3))]
        return generator.choice([grant, grant, grant, None, [grant], {}])

    def create_payload(number: int) -> dict[str, Any]:
        grants = [create_grant() for _ in range(generator.randrange(4))]
        return {
            "acl": {"grants": generator.choice([grants, grants, create_grant()])},
            "tags": generator.choices(["a", "b", 1, 2, True, None], k=generator.randrange(4)),
            "product": f"p{int(generator.expovariate(0.1))}",
            "rank": generator.choice([number - 100, number + 0.5, [number + 1000, 2000], None]),
            "updated": f"{2000 + number}-01-01T00:00:00Z",
            "title": " ".join(generator.choices(["Reset", "password,", "reset-Été", "pass"], k=3)),
        }

    return [
        models.PointStruct(
            id=number, vector=[generator.random() for _ in range(4)], payload=create_payload(number)
        )
        for number in range(POINT_COUNT)
    ]


@pytest.fixture(
    scope="module", params=[(False, 1), (True, 3)], ids=["rest-1-shard", "grpc-3-shards"]
)
def clients(cluster: Cluster, request: pytest.FixtureRequest) -> Iterator[Clients]:
    """The client of raftvec, and the one with the expected results."""
    prefers_grpc, shard_count = request.param
    url = cluster.nodes[1].url
    remote = QdrantClient(url, grpc_port=GRPC_PORT, prefer_grpc=prefers_grpc, timeout=TIMEOUT_S)
    local = QdrantClient(":memory:")
    for client in (remote, local):
        vectors = models.VectorParams(size=4, distance=models.Distance.EUCLID)
        client.create_collection(NAME, vectors, shard_number=shard_count)
        client.upsert(NAME, create_points())
        client.create_collection(OTHER_NAME, {"other": vectors})
        client.upsert(OTHER_NAME, [models.PointStruct(id=5, vector={"other": [0.5] * 4})])
    remote.create_payload_index(NAME, "acl.grants[].group", models.PayloadSchemaType.KEYWORD)
    yield remote, local
    remote.delete_collection(NAME)
    remote.delete_collection(OTHER_NAME)


def match_value(key: str, value: Any) -> dict[str, Any]:
    return {"key": key, "match": {"value": value}}


def nest_filter(key: str, **clauses: Any) -> dict[str, Any]:
    return {"nested": {"key": key, "filter": clauses}}


GROUP, LEVEL = match_value("group", "a"), {"key": "level", "range": {"gte": 1}}
CONDITIONS = [
    nest_filter("acl.grants", must=[GROUP, LEVEL]),
    nest_filter("acl.grants[]", should=[GROUP, LEVEL], must_not=match_value("level", 2)),
    nest_filter("acl.grants", must_not=GROUP),
    nest_filter("acl.grants", must=[GROUP, nest_filter("scopes", must=match_value("name", "x"))]),
    nest_filter("acl.grants", must={"key": "scopes", "values_count": {"gte": 2}}),
    {"key": "tags", "values_count": {"gt": 0, "lt": 3}},
    {"key": "acl.grants[].scopes", "values_count": {"lte": 0}},
    {"key": "rank", "is_null": True},
    {"key": "tags", "is_empty": False},
    {
        "min_should": {
            "conditions": [match_value("tags", tag) for tag in ("a", "b", 2)],
            "min_count": 2,
        }
    },
    *({"key": "title", "match": {mode: "reset PASS"}} for mode in ("text", "text_any", "phrase")),
    *({"key": "title", "match": {mode: "Reset p"}} for mode in ("prefix", "substring")),
    {"key": "title", "match": {"text": "été"}},
]


@pytest.mark.parametrize("condition", CONDITIONS)
def test_filters_select_the_same_points(clients: Clients, condition: dict[str, Any]) -> None:
    def list_ids(client: QdrantClient, clause: str) -> list[Any]:
        selection = models.Filter.model_validate({clause: [condition]})
        hits = client.query_points(
            NAME, [0.5] * 4, query_filter=selection, limit=POINT_COUNT
        ).points
        records, _ = client.scroll(NAME, selection, limit=POINT_COUNT)
        assert {hit.id for hit in hits} == {record.id for record in records}
        return [record.id for record in records]

    for clause in ("must", "must_not"):
        actual, expected = (list_ids(client, clause) for client in clients)
        assert expected
        assert actual == expected


@pytest.mark.parametrize("key", ["product", "tags", "acl.grants[].group", "absent"])
def test_facets_count_each_value_once_for_each_point(clients: Clients, key: str) -> None:
    for selection in (None, models.Filter.model_validate({"must": CONDITIONS[0]})):
        actual, expected = (client.facet(NAME, key, selection, limit=7) for client in clients)
        assert repr(actual) == repr(expected)


def test_facet_of_a_declared_key_has_only_its_type(clients: Clients) -> None:
    remote, local = clients
    remote.create_payload_index(NAME, "tags", models.PayloadSchemaType.KEYWORD)
    actual = remote.facet(NAME, "tags").hits
    remote.delete_payload_index(NAME, "tags")
    assert actual == [hit for hit in local.facet(NAME, "tags").hits if isinstance(hit.value, str)]


@pytest.mark.parametrize(
    "order",
    [
        {"key": "rank"},
        {"key": "rank", "direction": "desc", "start_from": 1100},
        {"key": "rank", "start_from": 1290.5},
        {"key": "updated", "direction": "desc", "start_from": "2100-01-01T00:00:00Z"},
    ],
)
def test_points_are_listed_in_order(clients: Clients, order: dict[str, Any]) -> None:
    def list_points(client: QdrantClient) -> list[Any]:
        order_by = models.OrderBy.model_validate(order)
        records, _ = client.scroll(NAME, order_by=order_by, limit=20)
        hits = client.query_points(NAME, models.OrderByQuery(order_by=order_by), offset=3).points
        return [[(point.id, point.order_value) for point in points] for points in (records, hits)]

    actual, expected = map(list_points, clients)
    assert actual == expected


PAIRS = [{"positive": number, "negative": [number / 9, 0, 1, 0.5]} for number in range(9)]
EXAMPLES = {"positive": [1, 2, [0.0] * 4], "negative": [3, [1.0] * 4]}


@pytest.mark.parametrize(
    "body",
    [
        {"query": {"recommend": {"positive": [1, 2]}}},
        {"query": {"recommend": EXAMPLES}},
        {"query": {"recommend": EXAMPLES | {"strategy": "best_score"}}},
        {"query": {"recommend": {"negative": [3], "strategy": "best_score"}}},
        {"query": {"recommend": EXAMPLES | {"strategy": "sum_scores"}}},
        {"query": {"discover": {"target": 20, "context": PAIRS}}},
        {"query": {"context": [*PAIRS, {"positive": [9.0] * 4, "negative": 30}]}},
        {"query": {"nearest": 5}, "lookup_from": {"collection": NAME}},
        {"query": {"nearest": 5}, "lookup_from": {"collection": OTHER_NAME, "vector": "other"}},
    ],
)
def test_examples_give_the_same_scores(clients: Clients, body: dict[str, Any]) -> None:
    request = models.QueryRequest.model_validate(body)
    actual, expected = (client.query_batch_points(NAME, [request])[0].points for client in clients)
    assert [hit.id for hit in actual] == [hit.id for hit in expected]
    assert [hit.score for hit in actual] == pytest.approx([hit.score for hit in expected], abs=1e-4)


def test_unsupported_forms_are_refused(clients: Clients) -> None:
    client = QdrantClient(clients[0].init_options["location"], timeout=TIMEOUT_S)
    words = models.Filter.model_validate({"must": CONDITIONS[-1]})
    nested_id = models.Filter.model_validate({"must": nest_filter("a", must={"has_id": [1]})})
    context = models.ContextQuery.model_validate({"context": PAIRS})
    for expected_text, call in [
        ("cannot match the words", lambda: client.delete(NAME, words)),
        ("neither ids nor vectors", lambda: client.count(NAME, nested_id)),
        ("takes no offset", lambda: client.scroll(NAME, order_by="rank", offset=1)),
        (
            "nor be one",
            lambda: client.query_points(NAME, 1, prefetch=models.Prefetch(query=context)),
        ),
    ]:
        with pytest.raises(UnexpectedResponse) as error:
            call()
        assert expected_text in error.value.content.decode()
