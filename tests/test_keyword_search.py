"""BM25 on the server, the consistency of its statistics, and the refusal of bad hybrid requests."""

import itertools
import math
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import httpx
import pytest
from local_cluster import TIMEOUT_S, Cluster, run_cluster, run_proxy
from qdrant_client import QdrantClient, models

TEXTS = [
    "Writes fail with ENOSPC when the disk is full",
    "The disk of a replica can be replaced",
    "A write fails with a timeout, and the write is retried",
    "Resetting a password",
]
SCHEMA = {
    "vectors": {"dense": {"size": 1, "distance": "Dot"}},
    "sparse_vectors": {"text": {"modifier": "idf"}},
    "shard_number": 4,
}
DENSE = {"query": [1], "using": "dense"}
RRF = {"fusion": "rrf"}


def build_document(text: str, **options: Any) -> dict[str, Any]:
    return {"text": text, "model": "qdrant/bm25", "options": options}


def build_point(number: int, sparse_vector: Any) -> dict[str, Any]:
    return {"id": number, "vector": {"dense": [1], "text": sparse_vector}}


def get_result(response: httpx.Response) -> Any:
    assert response.is_success, response.text
    return response.json()["result"]


def get_error(response: httpx.Response) -> str:
    assert response.is_client_error, response.text
    return str(response.json()["status"]["error"])


def search_text(http: httpx.Client, path: str, text: str, **options: Any) -> dict[int, float]:
    body = {"query": build_document(text, **options), "using": "text"}
    hits = get_result(http.post(f"{path}/points/query", json=body))["points"]
    return {hit["id"]: hit["score"] for hit in hits}


def compute_idf(item_count: int, frequency: int) -> float:
    return math.log(1 + (item_count - frequency + 0.5) / (frequency + 0.5))


def compute_weight(frequency: int, token_count: int) -> float:
    return frequency * 2.2 / (frequency + 1.2 * (0.25 + 0.75 * token_count / 256))


@pytest.fixture
def path(http: httpx.Client, collection: str) -> Iterator[str]:
    """A collection of `TEXTS`."""
    path = f"/collections/{collection}"
    get_result(http.put(path, json=SCHEMA))
    points = [build_point(number, build_document(text)) for number, text in enumerate(TEXTS)]
    get_result(http.put(f"{path}/points", json={"points": points}))
    yield path
    http.delete(path)


def test_scores_are_bm25_over_the_live_items(http: httpx.Client, path: str) -> None:
    # Without stop words, both texts have five tokens.
    assert search_text(http, path, "writing to the ENOSPC") == pytest.approx(
        {
            0: (compute_idf(4, 2) + compute_idf(4, 1)) * compute_weight(1, 5),
            2: compute_idf(4, 2) * compute_weight(2, 5),
        }
    )
    get_result(http.post(f"{path}/points/delete", json={"points": [0]}))
    get_result(http.put(f"{path}/points", json={"points": [{"id": 3, "vector": {"dense": [1]}}]}))
    expected = {2: compute_idf(2, 1) * compute_weight(2, 5)}
    assert search_text(http, path, "writing to the ENOSPC") == pytest.approx(expected)
    assert search_text(http, path, "the") == {}


def test_texts_in_batches_and_vector_updates(http: httpx.Client, path: str) -> None:
    columns = {"dense": [[1]], "text": [build_document("Häuser", language="german")]}
    get_result(http.put(f"{path}/points", json={"batch": {"ids": [7], "vectors": columns}}))
    assert search_text(http, path, "Haus", language="de").keys() == {7}
    options = {"tokenizer": "whitespace", "lowercase": False, "stemmer": {"type": "none"}}
    update = {"id": 0, "vector": {"text": build_document("ERR-42 the", **options)}}
    get_result(http.put(f"{path}/points/vectors", json={"points": [update]}))
    assert search_text(http, path, "ERR-42", **options).keys() == {0}
    assert search_text(http, path, "ERR-42", **options, stopwords={"custom": ["ERR-42"]}) == {}
    assert search_text(http, path, "ERR-42 ENOSPC") == {}


def test_cursor_pages_list_equal_scores_once(http: httpx.Client, path: str) -> None:
    points = [build_point(number, build_document("tie")) for number in range(10, 70)]
    get_result(http.put(f"{path}/points", json={"points": points}))
    body = {"query": build_document("tie"), "using": "text", "limit": 25, "search_after": {}}
    ids: list[int] = []
    while hits := get_result(http.post(f"{path}/points/query", json=body))["points"]:
        ids += [hit["id"] for hit in hits]
        body["search_after"] = {key: hits[-1][key] for key in ("id", "score", "statistics")}
    assert ids == list(range(10, 70))


def test_keyed_retry_is_identified_by_its_text_too(http: httpx.Client, path: str) -> None:
    for text, expected_ids in [("first", {9}), ("second", {9}), ("first", set())]:
        body = {"points": [build_point(9, build_document(text))]}
        get_result(http.put(f"{path}/points", json=body, headers={"idempotency-key": "key"}))
        assert search_text(http, path, text).keys() == expected_ids


def test_dbsf_prefers_the_nearer_euclidean_hits(http: httpx.Client, collection: str) -> None:
    path = f"/collections/{collection}"
    get_result(http.put(path, json={"vectors": {"size": 1, "distance": "Euclid"}}))
    points = [{"id": number, "vector": [number]} for number in range(3)]
    get_result(http.put(f"{path}/points", json={"points": points}))
    body = {"prefetch": {"query": [2]}, "query": {"fusion": "dbsf"}}
    hits = get_result(http.post(f"{path}/points/query", json=body))["points"]
    assert [hit["id"] for hit in hits] == [2, 1, 0]
    http.delete(path)


@pytest.mark.usefixtures("path")
def test_qdrant_client_sends_texts_through_a_proxy(
    binary: Path, cluster: Cluster, tmp_path: Path, collection: str
) -> None:
    with run_proxy(binary, tmp_path, cluster.nodes) as proxy:
        proxy.wait_until_ready()
        client = QdrantClient(proxy.url, timeout=TIMEOUT_S)
        document = models.Document(text="forgotten passwords", model="Qdrant/bm25")
        client.upsert(collection, [models.PointStruct(**build_point(9, document))])
        hits = client.query_points(collection, document, using="text").points
        assert [hit.id for hit in hits] == [9, 3]
        parameters = client.get_collection(collection).config.params.sparse_vectors
        assert parameters == {"text": models.SparseVectorParams(modifier=models.Modifier.IDF)}


def test_parts_and_statistics_are_of_one_state_during_writes(binary: Path, tmp_path: Path) -> None:
    """Every item has the term, so the hits reveal the statistics of the state that was searched."""
    term = {"indices": [1], "values": [1]}
    query = {
        "prefetch": [{**DENSE, "limit": 1000}, {"query": term, "using": "text", "limit": 1000}],
        "query": {"formula": {"mult": ["$score[0]", "$score[1]"]}},
        "limit": 1000,
    }
    is_finished = threading.Event()

    def write_until_finished(http: httpx.Client, first_id: int) -> None:
        ids = range(first_id, first_id + 20)
        for step in itertools.takewhile(lambda _: not is_finished.is_set(), itertools.count()):
            number = ids[step % len(ids)]
            if step // len(ids) % 2:
                get_result(http.post("/collections/c/points/delete", json={"points": [number]}))
            else:
                body = {"points": [build_point(number, term)]}
                get_result(http.put("/collections/c/points", json=body))

    def check_queries(http: httpx.Client) -> None:
        previous_count, change_count = 0, 0
        while change_count < 100:
            hits = get_result(http.post("/collections/c/points/query", json=query))["points"]
            expected = [compute_idf(len(hits), len(hits))] * len(hits)
            assert [hit["score"] for hit in hits] == pytest.approx(expected, rel=1e-3)
            change_count += len(hits) != previous_count
            previous_count = len(hits)
            assert not any(writer.done() for writer in writers)

    with run_cluster(binary, tmp_path) as cluster, cluster.nodes[0].connect() as http:
        get_result(http.put("/collections/c", json=SCHEMA))
        get_result(http.put("/collections/c/points", json={"points": [build_point(0, term)]}))
        with ThreadPoolExecutor() as pool:
            writers = [pool.submit(write_until_finished, http, first) for first in (1, 101, 201)]
            try:
                check_queries(http)
                cluster.nodes[2].pause()
                check_queries(http)
            finally:
                is_finished.set()


def nest_prefetches(depth: int) -> dict[str, Any]:
    return {**DENSE, "prefetch": nest_prefetches(depth - 1)} if depth else DENSE


def nest_negations(depth: int) -> Any:
    return {"neg": nest_negations(depth - 1)} if depth else 1


def build_formula_query(formula: Any) -> dict[str, Any]:
    return {"prefetch": DENSE, "query": {"formula": formula}}


def test_bad_queries_are_refused_by_name(http: httpx.Client, path: str) -> None:
    sparse = {"query": build_document("disk"), "using": "text"}
    many_terms = {**sparse, "query": build_document(" ".join(map(str, range(10_000))))}
    get_result(http.post(f"{path}/points/query", json=nest_prefetches(8)))
    for body, expected_message in [
        (nest_prefetches(9), "nested 8 deep"),
        ({"prefetch": [DENSE] * 65, "query": RRF}, "more than 64 elements"),
        ({"prefetch": [{**DENSE, "prefetch": [DENSE] * 40}] * 2, "query": RRF}, "64 prefetches"),
        ({"prefetch": [{**DENSE, "limit": 1000}] * 11, "query": RRF}, "limits is 11000"),
        ({"prefetch": [DENSE, {**DENSE, "limit": 1001}], "query": RRF}, "prefetch[1]: limit 1001"),
        ({"prefetch": [DENSE, {**DENSE, "using": "v2"}], "query": RRF}, '"dense" and "v2"'),
        ({"prefetch": [DENSE, {**sparse, "using": "x"}], "query": RRF}, 'sparse field "x"'),
        ({"prefetch": [many_terms] * 7, "query": RRF}, "indices in the query's sparse vectors"),
        ({"prefetch": {"limit": 1}, "query": RRF}, "missing field `query`"),
        ({"prefetch": {**DENSE, "offset": 1}, "query": RRF}, "unknown field `offset`"),
        ({"prefetch": {"query": {"nearest": [1], "mmr": {}}}, "query": RRF}, "mmr"),
        ({"prefetch": DENSE}, "prefetch needs a query"),
        ({"query": RRF}, "needs a prefetch"),
        ({"prefetch": DENSE, "query": RRF, "using": "dense"}, 'using is "dense"'),
        ({"prefetch": DENSE, "query": RRF, "search_after": {}}, "search_after"),
        ({"prefetch": DENSE, "query": {"fusion": "max"}}, "fusion: unknown variant `max`"),
        ({"prefetch": DENSE, "query": {"rrf": {"k": 0}}}, "rrf: k is 0"),
        ({"prefetch": DENSE, "query": {"rrf": {"weights": [1, 2]}}}, "weights has 2 elements"),
        ({"prefetch": DENSE, "query": {"dbsf": {"weights": [-1]}}}, "weights[0] is -1"),
        ({**sparse, "query": {"nearest": sparse["query"], "mmr": {}}}, "mmr needs a dense"),
        ({**sparse, "query": {"text": "disk"}}, "text query on a payload field"),
        ({**sparse, "params": {"idf": {"corpus": {}}}}, "params.idf"),
        ({**sparse, "params": {"max_sparse_dims": 1}}, "params.max_sparse_dims"),
        ({**sparse, "with_vector": ["x"]}, 'with_vector: generation "x"'),
        (build_formula_query("$score[1]"), "the index of $score is 1"),
        (build_formula_query("price"), 'key "price" has neither a value nor a default'),
        (build_formula_query({"ln": 0}), "ln of [0.0] is not finite"),
        (build_formula_query({"exp": 100}), "exceeds a float32"),
        (build_formula_query({"max": []}), "max: number of operands is 0"),
        (build_formula_query({"exp_decay": {"x": 1, "scale": 0}}), "scale is 0"),
        (build_formula_query({"geo_distance": {}}), "geo_distance is not supported"),
        (build_formula_query(nest_negations(32)), "nesting depth is 33"),
        (build_formula_query({"sum": [f"key{n}" for n in range(65)]}), "more than 64 variables"),
    ]:
        assert expected_message in get_error(http.post(f"{path}/points/query", json=body))


def test_bad_sparse_vector_refuses_the_whole_write(http: httpx.Client, path: str) -> None:
    valid_points = [build_point(number, build_document("valid")) for number in range(10, 30)]
    for vector, expected_message in [
        ({"indices": [5, 2, 5], "values": [1, 1, 1]}, "indices[2] is 5, which repeats"),
        ({"indices": [1], "values": []}, "values has 0 elements"),
        ({"indices": [-1], "values": [1]}, "indices[0]"),
        ({"indices": [1], "values": [1e39]}, "values[0]"),
        ({"indices": [1]}, "either indices and values, or text and model"),
        ({"text": "a", "model": "splade"}, 'model: found "splade"'),
        (build_document("a " * 2**19 + "b"), "text has 1048577 bytes"),
        (build_document("a", b=2), "options: b is 2"),
        (build_document("a", language="klingon"), "klingon"),
        (build_document("a", tokenizer="multilingual"), "multilingual"),
        (build_document("a", ascii_folding=True), "ascii_folding is not supported"),
    ]:
        body = {"points": [*valid_points, build_point(9, vector)]}
        message = get_error(http.put(f"{path}/points", json=body))
        assert 'id 9: sparse vector "text"' in message
        assert expected_message in message
    point = {"id": 9, "vector": {"dense": [1], "other": build_document("a")}}
    body = {"points": [*valid_points, point]}
    assert 'sparse field "other"' in get_error(http.put(f"{path}/points", json=body))
    assert get_result(http.post(f"{path}/points/count"))["count"] == len(TEXTS)


def test_query_with_the_greatest_value_is_weighted(http: httpx.Client, path: str) -> None:
    vector = {"indices": [7], "values": [1e15]}
    get_result(http.put(f"{path}/points", json={"points": [build_point(9, vector)]}))
    body = {"query": vector, "using": "text"}
    (hit,) = get_result(http.post(f"{path}/points/query", json=body))["points"]
    assert hit["score"] == pytest.approx(1e30 * compute_idf(5, 1))


def test_groups_are_filled_after_a_round_without_hits(http: httpx.Client, path: str) -> None:
    points = [
        {
            "id": number,
            "vector": {"dense": [-number], "text": build_document("a" if number < 40 else "EIO")},
            "payload": {"page": number % 5},
        }
        for number in range(100)
    ]
    get_result(http.put(f"{path}/points", json={"points": points}))
    body = {"prefetch": DENSE, "query": build_document("EIO"), "using": "text", "limit": 5}
    result = get_result(http.post(f"{path}/points/query/groups", json=body | {"group_by": "page"}))
    assert [len(group["hits"]) for group in result["groups"]] == [3] * 5


def test_candidates_may_exceed_the_size_of_a_response(http: httpx.Client, collection: str) -> None:
    path, text = f"/collections/{collection}", "x" * 1_000_000
    schema = SCHEMA | {"sharding_method": "custom", "shard_number": 1}
    get_result(http.put(path, json=schema))
    for number in range(70):
        point = build_point(number, build_document("disk"))
        point["payload"] = {"pages": [number, number + 1], "text": text}
        get_result(http.put(f"{path}/points", json={"points": [point], "shard_key": "a"}))
    sparse = {"query": build_document("disk"), "using": "text"}
    cases: list[tuple[str, dict[str, Any]]] = [
        ("query", {"shard_key": ["a", "b"]}),
        ("query", {"offset": 69}),
        ("query/groups", {"group_by": "pages", "group_size": 2, "limit": 2}),
    ]
    parts: list[dict[str, Any]] = [DENSE, sparse]
    for part in parts:
        query = {"prefetch": part | {"limit": 70}, "query": RRF, "shard_key": "a", "limit": 1}
        for route, arguments in cases:
            body = query | arguments
            actual, expected = (
                get_result(http.post(f"{path}/points/{route}", json=body | {"with_payload": keys}))
                for keys in [True, ["pages"]]
            )
            hits = actual.get("points") or [
                hit for group in actual["groups"] for hit in group["hits"]
            ]
            assert {hit["payload"].pop("text") for hit in hits} == {text}
            assert actual == expected
    get_result(http.delete(path))
