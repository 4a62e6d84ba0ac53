"""Sparse vectors, prefetches, fusion and formulas, compared with qdrant-client's own engine."""

from collections.abc import Iterator
from typing import Any

import numpy as np
import pytest
from local_cluster import TIMEOUT_S, Cluster
from qdrant_client import QdrantClient, models
from qdrant_client.models import Prefetch, ScoredPoint

POINT_COUNT = 300
TERM_COUNT = 60
RANDOM = np.random.default_rng(1)
IS_RED = models.Filter(must=[{"key": "color", "match": {"value": "red"}}])
IS_CHEAP = models.Filter(must=[{"key": "price", "range": {"lt": 100}}])
RRF = models.FusionQuery(fusion=models.Fusion.RRF)
DBSF = models.FusionQuery(fusion=models.Fusion.DBSF)
# With these weights, no two ranks have the same score.
WEIGHTED_RRF = models.RrfQuery(rrf=models.Rrf(k=61, weights=[1.0, 1.618]))
# Each tenant has all points, except "even" and "odd", which have them together.
SHARD_COUNTS = {"single": 1, "split": 6, "even": 1, "odd": 3}


def draw_sparse_vector(term_count: int) -> models.SparseVector:
    indices = RANDOM.choice(TERM_COUNT, term_count, replace=False).tolist()
    return models.SparseVector(indices=indices, values=RANDOM.uniform(0.1, 2, term_count).tolist())


def build_point(number: int) -> models.PointStruct:
    vectors = {
        "dense": RANDOM.standard_normal(24).tolist(),
        "idf": draw_sparse_vector(20),
        **({"plain": draw_sparse_vector(6)} if number % 5 else {}),
    }
    payload = {
        "color": ["red", "green", "blue"][number % 3],
        "price": number / 2,
        "page": number // 7,
        "time": f"2026-01-{number % 28 + 1:02}T12:00:00Z",
        **({"stock": number % 4} if number % 2 else {}),
    }
    return models.PointStruct(id=number, vector=vectors, payload=payload)


POINTS = [build_point(number) for number in range(POINT_COUNT)]
DENSE_VECTOR = RANDOM.standard_normal(24).tolist()
SPARSE_VECTOR = draw_sparse_vector(5)


def prefetch_dense(**arguments: Any) -> Prefetch:
    return Prefetch(query=DENSE_VECTOR, using="dense", params={"exact": True}, **arguments)


def prefetch_sparse(using: str = "plain", **arguments: Any) -> Prefetch:
    return Prefetch(query=SPARSE_VECTOR, using=using, **arguments)


class Searcher:
    """Sends each query to some tenants of raftvec, and to the reference."""

    def __init__(self, client: QdrantClient, reference: QdrantClient, shard_key: Any) -> None:
        self.client, self.reference, self.shard_key = client, reference, shard_key

    def call(self, method: str, **arguments: Any) -> tuple[Any, Any]:
        actual = getattr(self.client, method)(
            "hybrid", shard_key_selector=self.shard_key, **arguments
        )
        return actual, getattr(self.reference, method)("hybrid", **arguments)

    def assert_same_hits(self, **arguments: Any) -> None:
        actual, expected = self.call("query_points", **arguments)
        assert_same_points(actual.points, expected.points)


def assert_same_points(actual: list[ScoredPoint], expected: list[ScoredPoint]) -> None:
    """The reference returns equal scores in any order."""
    assert expected
    assert [hit.score for hit in actual] == pytest.approx([hit.score for hit in expected], abs=1e-4)
    assert {hit.id: hit.score for hit in actual} == pytest.approx(
        {hit.id: hit.score for hit in expected}, abs=1e-4
    )
    assert {hit.id: hit.payload for hit in actual} == {hit.id: hit.payload for hit in expected}


@pytest.fixture(scope="module")
def clients(cluster: Cluster) -> Iterator[tuple[QdrantClient, QdrantClient]]:
    client = QdrantClient(cluster.nodes[1].url, timeout=TIMEOUT_S)
    reference = QdrantClient(":memory:")
    schema: dict[str, Any] = {
        "vectors_config": {"dense": models.VectorParams(size=24, distance="Cosine")},
        "sparse_vectors_config": {"idf": {"modifier": "idf"}, "plain": {}},
    }
    reference.create_collection("hybrid", **schema)
    reference.upsert("hybrid", POINTS)
    client.create_collection("hybrid", sharding_method="custom", shard_number=6, **schema)
    for tenant, shard_count in SHARD_COUNTS.items():
        client.create_shard_key("hybrid", tenant, shards_number=shard_count)
        points = {"even": POINTS[::2], "odd": POINTS[1::2]}.get(tenant, POINTS)
        client.upsert("hybrid", points, shard_key_selector=tenant)
    yield client, reference
    client.delete_collection("hybrid")
    client.close()


@pytest.fixture(params=["single", "split", ["even", "odd"]], ids=str)
def searcher(
    request: pytest.FixtureRequest, clients: tuple[QdrantClient, QdrantClient]
) -> Searcher:
    return Searcher(*clients, request.param)


@pytest.mark.parametrize("tenant", ["single", "split"])
def test_idf_is_that_of_the_whole_tenant(
    clients: tuple[QdrantClient, QdrantClient], tenant: str
) -> None:
    searcher = Searcher(*clients, tenant)
    for query_filter in [None, IS_RED]:
        searcher.assert_same_hits(query=SPARSE_VECTOR, using="idf", query_filter=query_filter)
    prefetch = [prefetch_dense(limit=40), prefetch_sparse("idf", limit=40)]
    searcher.assert_same_hits(prefetch=prefetch, query=DBSF)
    searcher.assert_same_hits(prefetch=prefetch[0], query=SPARSE_VECTOR, using="idf")


def test_sparse_queries(searcher: Searcher) -> None:
    searcher.assert_same_hits(query=SPARSE_VECTOR, using="plain", limit=POINT_COUNT)
    searcher.assert_same_hits(query=SPARSE_VECTOR, using="plain", offset=7, query_filter=IS_RED)
    searcher.assert_same_hits(query=SPARSE_VECTOR, using="plain", score_threshold=2, limit=99)
    searcher.assert_same_hits(query=7, using="plain")


@pytest.mark.parametrize(
    "fusion", [RRF, DBSF, WEIGHTED_RRF, models.DbsfQuery(dbsf=models.Dbsf(weights=[0, 3]))]
)
def test_fusion_follows_the_merge(searcher: Searcher, fusion: Any) -> None:
    for limit, query_filter in [(None, None), (1, None), (60, None), (25, IS_RED)]:
        prefetch = [prefetch_dense(limit=limit), prefetch_sparse(limit=limit, filter=IS_CHEAP)]
        searcher.assert_same_hits(
            prefetch=prefetch, query=fusion, query_filter=query_filter, limit=200
        )


def test_thresholds_and_offsets(searcher: Searcher) -> None:
    prefetch = [
        prefetch_dense(limit=90, score_threshold=0.3),
        prefetch_sparse(limit=90, score_threshold=1.5),
    ]
    searcher.assert_same_hits(prefetch=prefetch, query=WEIGHTED_RRF, offset=5, limit=7)
    searcher.assert_same_hits(prefetch=prefetch, query=DBSF, score_threshold=0.6, limit=200)
    # The first rank alone has exactly this score.
    searcher.assert_same_hits(prefetch=prefetch[0], query=RRF, score_threshold=0.5)


def test_nested_prefetches_and_rescoring(searcher: Searcher) -> None:
    fused = Prefetch(
        prefetch=[prefetch_dense(limit=30), prefetch_sparse(limit=30)], query=WEIGHTED_RRF, limit=20
    )
    rescored = prefetch_sparse(prefetch=prefetch_dense(limit=80), limit=15, filter=IS_CHEAP)
    searcher.assert_same_hits(prefetch=fused, query=DENSE_VECTOR, using="dense", limit=50)
    searcher.assert_same_hits(prefetch=fused, query=SPARSE_VECTOR, using="plain", offset=2)
    searcher.assert_same_hits(prefetch=[fused, rescored], query=DBSF, query_filter=IS_RED)
    searcher.assert_same_hits(
        prefetch=[Prefetch(query=7, using="plain"), Prefetch(query=8, using="dense")], query=DBSF
    )
    mmr = models.NearestQuery(nearest=DENSE_VECTOR, mmr={"candidates_limit": 20})
    searcher.assert_same_hits(prefetch=fused, query=mmr, using="dense", limit=5)


@pytest.mark.parametrize(
    "formula",
    [
        {"sum": ["$score", {"mult": [0.3, "$score[1]", IS_RED]}, {"neg": "stock"}]},
        {"sum": ["$score", {"div": {"left": "price", "right": "stock", "by_zero_default": 7}}]},
        {"max": [{"sqrt": "price"}, {"pow": {"base": "$score[1]", "exponent": 2}}, {"exp": 1}]},
        {"min": [{"ln": {"sum": ["price", 1]}}, {"log10": 900}, {"acosh": 9}, {"abs": "$score"}]},
        {"sum": [{"lin_decay": {"x": "price", "scale": 40}}, {"exp_decay": {"x": "$score[1]"}}]},
        {
            "gauss_decay": {
                "x": {"datetime_key": "time"},
                "target": {"datetime": "2026-01-20T00:00:00Z"},
                "scale": 7 * 86_400,
                "midpoint": 0.3,
            }
        },
    ],
)
def test_formulas(searcher: Searcher, formula: dict[str, Any]) -> None:
    query = models.FormulaQuery(formula=formula, defaults={"stock": 0.5, "$score[1]": -1})
    prefetch = [prefetch_dense(limit=30), prefetch_sparse(limit=30)]
    searcher.assert_same_hits(prefetch=prefetch, query=query, limit=60)


def test_groups(searcher: Searcher) -> None:
    """The reference fuses all points, as raftvec does if the limits admit them."""
    prefetch = [prefetch_dense(limit=100), prefetch_sparse(limit=100)]
    for query in [
        {"prefetch": prefetch, "query": WEIGHTED_RRF},
        {"query": SPARSE_VECTOR, "using": "plain"},
    ]:
        actual, expected = searcher.call("query_points_groups", group_by="page", limit=5, **query)
        assert [group.id for group in actual.groups] == [group.id for group in expected.groups]
        for group, reference in zip(actual.groups, expected.groups, strict=True):
            assert_same_points(group.hits, reference.hits)


def test_groups_are_filled_beyond_the_limits_of_the_prefetches(searcher: Searcher) -> None:
    prefetch = [prefetch_dense(limit=1), prefetch_sparse(limit=1)]
    actual, _ = searcher.call("query_points_groups", prefetch=prefetch, query=RRF, group_by="page")
    assert [len(group.hits) for group in actual.groups] == [3] * 10


def test_batch(searcher: Searcher) -> None:
    queries: list[dict[str, Any]] = [
        {"query": SPARSE_VECTOR, "using": "plain"},
        {"prefetch": [prefetch_dense(), prefetch_sparse()], "query": DBSF, "with_payload": True},
    ]
    requests = [models.QueryRequest(**query, shard_key=searcher.shard_key) for query in queries]
    actual = searcher.client.query_batch_points("hybrid", requests)
    requests = [models.QueryRequest(**query) for query in queries]
    expected = searcher.reference.query_batch_points("hybrid", requests)
    for result, reference in zip(actual, expected, strict=True):
        assert_same_points(result.points, reference.points)


@pytest.mark.parametrize("with_vectors", [True, ["plain"], ["dense", "idf"]], ids=str)
def test_reads_return_the_selected_vectors(
    clients: tuple[QdrantClient, QdrantClient], with_vectors: Any
) -> None:
    searcher = Searcher(*clients, "split")
    hybrid = {"prefetch": [prefetch_dense(), prefetch_sparse()], "query": DBSF}
    for points, references in [
        searcher.call("retrieve", ids=[4, 5], with_vectors=with_vectors),
        [page for page, _ in searcher.call("scroll", with_vectors=with_vectors)],
        [
            hits.points
            for hits in searcher.call("query_points", with_vectors=with_vectors, **hybrid)
        ],
    ]:
        for point, reference in zip(points, references, strict=True):
            assert point.vector.keys() == reference.vector.keys()
            for name in point.vector.keys() - {"dense"}:
                assert point.vector[name].indices == reference.vector[name].indices
                assert point.vector[name].values == pytest.approx(reference.vector[name].values)
