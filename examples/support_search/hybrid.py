"""Compares dense, BM25 and hybrid search on error codes and on ordinary questions."""

import argparse
import itertools
import json
import math
import random
from collections import Counter, defaultdict
from fractions import Fraction
from pathlib import Path

import httpx
from support_index import (
    KEYWORD_FIELD,
    PREFETCH_LIMIT,
    Json,
    Session,
    SupportIndex,
    create_temporary_collection,
)

TENANTS = json.loads(Path(__file__).with_name("passages.json").read_text(encoding="utf-8"))
HYBRID_DATA = json.loads(Path(__file__).with_name("hybrid_data.json").read_text(encoding="utf-8"))
GENERATION = "minilm"
RESULT_LIMIT = 10
CODE_TEMPLATES = ["{}", "I get {}, what does it mean?"]
RRF_K = 2


def build_corpus(tenant: str) -> tuple[list[str], dict[str, dict[str, int]]]:
    """Returns the tenant's passages, and for each query type the expected passage id by query."""
    data = HYBRID_DATA["tenants"][tenant]
    passages = list(TENANTS[tenant]["passages"])
    errors = list(itertools.product(data["operations"], HYBRID_DATA["causes"]))
    numbers = random.Random(tenant).sample(range(1000, 10000), len(errors))  # noqa: S311 - test data
    code_queries: dict[str, int] = {}
    for number, (operation, cause) in zip(numbers, errors, strict=True):
        code = f"{data['code_prefix']}{number}"
        code_queries |= {template.format(code): len(passages) for template in CODE_TEMPLATES}
        passages.append(f"{operation} fails with error {code} when {cause}.")
    questions = TENANTS[tenant]["questions"] | data["questions"]
    return passages, {"Error codes": code_queries, "Questions": questions}


def load_texts(index: SupportIndex, texts: list[str]) -> list[Json]:
    """Upserts each text with its list index as the id, and returns the stored vectors by id."""
    for point_id, text in enumerate(texts):
        index.upsert_passage(point_id, text, [GENERATION])
    body = {"limit": len(texts), "with_vector": True}
    response = index.session.send_request("POST", f"{index.path}/points/scroll", body)
    return [point["vector"] for point in response["result"]["points"]]


def rank_ids(scores: dict[int, float]) -> list[int]:
    """Returns the ids by descending score, and by ascending id for equal scores."""
    return sorted(scores, key=lambda point_id: (-scores[point_id], point_id))


def fuse_by_brute_force(query: Json, passages: list[Json]) -> list[int]:
    """Returns the top ids of a fusion that scores the vectors of all `passages` in Python."""
    dense_scores = {
        point_id: sum(x * y for x, y in zip(query[GENERATION], passage[GENERATION], strict=True))
        for point_id, passage in enumerate(passages)
    }
    keyword_scores: dict[int, float] = defaultdict(float)
    sparse_vectors = [passage[KEYWORD_FIELD] for passage in passages]
    for term in query[KEYWORD_FIELD]["indices"]:
        weights = {
            point_id: vector["values"][vector["indices"].index(term)]
            for point_id, vector in enumerate(sparse_vectors)
            if term in vector["indices"]
        }
        idf = math.log(1 + (len(passages) - len(weights) + 0.5) / (len(weights) + 0.5))
        for point_id, weight in weights.items():
            keyword_scores[point_id] += idf * weight
    # Exact sums keep ties such as 1/3 + 1/6 = 1/2.
    fused_scores: dict[int, Fraction] = defaultdict(Fraction)
    for scores in (dense_scores, keyword_scores):
        for rank, point_id in enumerate(rank_ids(scores)[:PREFETCH_LIMIT]):
            fused_scores[point_id] += Fraction(1, rank + RRF_K)
    return rank_ids({key: float(score) for key, score in fused_scores.items()})[:RESULT_LIMIT]


def count_hits(http: httpx.Client, collection: str, tenant: str) -> dict[str, Counter[str]]:
    """Returns for each query type the number of queries, and of hits by method."""
    texts, queries_by_type = build_corpus(tenant)
    index = SupportIndex(Session(http, tenant), collection)
    passages = load_texts(index, texts)
    counts: dict[str, Counter[str]] = defaultdict(Counter)
    for query_type, queries in queries_by_type.items():
        # The brute-force search gets the server's terms of each query from another tenant.
        query_index = SupportIndex(Session(http, f"{tenant}-queries"), collection)
        query_vectors = load_texts(query_index, list(queries))
        for (query, expected_id), vectors in zip(queries.items(), query_vectors, strict=True):
            hits = {
                "dense": index.search_passages(query, GENERATION, RESULT_LIMIT),
                "bm25": index.search_keywords(query, RESULT_LIMIT),
                "fusion": index.search_hybrid(query, GENERATION, RESULT_LIMIT),
            }
            rankings = {method: [hit["id"] for hit in hits[method]] for method in hits}
            rankings["brute_force"] = fuse_by_brute_force(vectors, passages)
            count = counts[query_type]
            count["queries"] += 1
            count["identical"] += rankings["fusion"] == rankings["brute_force"]
            for method, point_ids in rankings.items():
                count[f"{method}@1"] += expected_id in point_ids[:1]
                count[f"{method}@{RESULT_LIMIT}"] += expected_id in point_ids
    return counts


def main() -> None:
    """Prints the share of queries whose expected passage each method returns."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--url", default="http://127.0.0.1:6333", help="HTTP address of any node")
    totals: dict[str, Counter[str]] = defaultdict(Counter)
    with (
        httpx.Client(base_url=parser.parse_args().url, timeout=60) as http,
        create_temporary_collection(http) as collection,
    ):
        for tenant in TENANTS:
            for query_type, count in count_hits(http, collection, tenant).items():
                totals[query_type] += count
    for limit, (query_type, count) in itertools.product((RESULT_LIMIT, 1), totals.items()):
        shares = [
            f"{method}={count[f'{method}@{limit}'] / count['queries']:.0%}"
            for method in ("dense", "bm25", "fusion", "brute_force")
        ]
        print(f"{query_type} ({count['queries']}), top {limit}: {' '.join(shares)}")
    total = sum(totals.values(), Counter())
    print(f"Fusion equals brute force for {total['identical']} of {total['queries']} queries.")


if __name__ == "__main__":
    main()
