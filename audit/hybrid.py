"""Sparse and fused queries of changing, moving tenants, compared with a brute-force search."""

import asyncio
import bisect
import itertools
import math
import statistics
from collections.abc import Iterator

from audit.feature import VECTORS, FeatureClient, select_events
from audit.model import Json, Violation

COLLECTION_PATH = "/collections/hybrid"
ADMIN_PATH = "/raftvec" + COLLECTION_PATH
MAX_PART_COUNTS = {"whole": 1, "split": 3, "other": 3}
TERM_COUNT, ITEM_COUNT, PREFETCH_LIMIT = 8, 20, 6
MAX_CONCURRENT_WRITES = 10
Hits = list[tuple[int, float]]
# The vectors of each live item.
State = dict[int, Json]


class HybridClient(FeatureClient):
    """One writer and one reader for each tenant. A write has one item, and so one shard."""

    def choose_sparse_vector(self) -> Json:
        """Returns a vector of three terms, whose values are exact as float32."""
        indices = sorted(self.generator.sample(range(TERM_COUNT), 3))
        return {
            "indices": indices,
            "values": [self.generator.randint(1, 9999) / 8 for _ in indices],
        }

    async def run_writes(self, tenant: str) -> None:
        """Upserts and deletes items. A fifth of them have no sparse vector."""
        while True:
            item_id, api = (
                self.generator.randrange(ITEM_COUNT),
                self.cluster.choose_api(self.generator),
            )
            event: Json = {"type": "hybrid_write", "tenant": tenant, "id": item_id, "vector": None}
            body: Json = {"shard_key": tenant, "points": [item_id]}
            if self.generator.random() < 0.25:
                await self.send_change(
                    event, "POST", COLLECTION_PATH + "/points/delete", body, api=api
                )
            else:
                vector: Json = {"v1": [self.generator.randint(1, 999) for _ in range(2)]}
                if self.generator.random() < 0.8:
                    vector["text"] = self.choose_sparse_vector()
                event["vector"] = vector
                body["points"] = [{"id": item_id, "vector": vector, "payload": {}}]
                await self.send_change(event, "PUT", COLLECTION_PATH + "/points", body, api=api)
            await asyncio.sleep(0.05)

    async def run_queries(self, tenant: str) -> None:
        """Sends sparse queries, and both fusions of a dense and a sparse query."""
        while True:
            dense, sparse = (
                [self.generator.randint(1, 99) for _ in range(2)],
                self.choose_sparse_vector(),
            )
            parts = [
                {"using": "v1", "query": dense, "limit": PREFETCH_LIMIT, "params": {"exact": True}},
                {"using": "text", "query": sparse, "limit": PREFETCH_LIMIT},
            ]
            kind = self.generator.choice(["sparse", "rrf", "dbsf"])
            fusion = {"prefetch": parts, "query": {"fusion": kind}, "limit": 2 * PREFETCH_LIMIT}
            body = {"shard_key": tenant, **(parts[1] if kind == "sparse" else fusion)}
            event = {"type": "hybrid_query", "tenant": tenant, "kind": kind}
            event |= {"dense": dense, "sparse": sparse}  # type: ignore[dict-item]
            await self.send_once(event, "POST", COLLECTION_PATH + "/points/query", body)
            await asyncio.sleep(0.05)

    async def run_requests(self) -> None:
        """Runs until the task is cancelled."""
        body = {"vectors": VECTORS, "shard_number": 3, "sharding_method": "custom"}
        body["sparse_vectors"] = {"text": {"modifier": "idf"}}
        await self.repeat_request("PUT", COLLECTION_PATH, body)
        await asyncio.gather(
            *map(self.run_writes, MAX_PART_COUNTS), *map(self.run_queries, MAX_PART_COUNTS)
        )


def sort_hits(scores: dict[int, float]) -> Hits:
    """Orders by descending score, and then by id."""
    return sorted(scores.items(), key=lambda hit: (-hit[1], hit[0]))


def search_sparse_vectors(state: State, query: Json) -> Hits:
    """Returns all items that share a term with `query`, scored with the tenant's IDF."""
    rows = {
        item_id: dict(zip(vector["text"]["indices"], vector["text"]["values"], strict=True))
        for item_id, vector in state.items()
        if "text" in vector
    }
    scores: dict[int, float] = {}
    for term, value in zip(query["indices"], query["values"], strict=True):
        matches = {item_id: row[term] for item_id, row in rows.items() if term in row}
        idf = math.log(1 + (len(rows) - len(matches) + 0.5) / (len(matches) + 0.5))
        for item_id, item_value in matches.items():
            scores[item_id] = scores.get(item_id, 0) + value * idf * item_value
    return sort_hits(scores)


def compute_scores(state: State, query: Json) -> dict[int, float] | None:
    """Returns the expected scores, or None if float32 rounding can change the sparse ranks."""
    sparse = search_sparse_vectors(state, query["sparse"])
    pairs = itertools.pairwise(score for _, score in sparse[: PREFETCH_LIMIT + 1])
    if any(math.isclose(*pair, rel_tol=1e-6) for pair in pairs):
        return None
    if query["kind"] == "sparse":
        return dict(sparse[:PREFETCH_LIMIT])
    x, y = query["dense"]
    dense = sort_hits({n: x * vector["v1"][0] + y * vector["v1"][1] for n, vector in state.items()})
    fused: dict[int, float] = {}
    for hits in (dense[:PREFETCH_LIMIT], sparse[:PREFETCH_LIMIT]):
        scores = [score for _, score in hits]
        deviation = statistics.stdev(scores) if len(scores) > 1 else 0
        for rank, (item_id, score) in enumerate(hits):
            distance = (score - statistics.fmean(scores)) / (6 * deviation) if deviation else 0
            part = 1 / (rank + 2) if query["kind"] == "rrf" else 0.5 + distance
            fused[item_id] = fused.get(item_id, 0) + part
    return fused


def apply_writes(state: State, writes: list[Json]) -> State:
    """Returns `state` after `writes`."""
    vectors = state | {write["id"]: write["vector"] for write in writes}
    return {item_id: vector for item_id, vector in vectors.items() if vector}


def iter_states(state: State, concurrent: list[Json], *, is_split: bool) -> Iterator[State]:
    """Yields `state` after each prefix of `concurrent`, and on several shards after each subset."""
    for count in range(len(concurrent) + 1):
        yield apply_writes(state, concurrent[:count])
    for count in range(1, len(concurrent)) if is_split else []:
        for subset in itertools.combinations(concurrent, count):
            yield apply_writes(state, list(subset))


def has_scores(query: Json, expected: dict[int, float] | None) -> bool:
    """Returns whether the hits of `query` are those in `expected`, in descending order."""
    scores = [score for _, score in query["hits"]]
    return expected is None or (
        sorted(item_id for item_id, _ in query["hits"]) == sorted(expected)
        and scores == sorted(scores, reverse=True)
        and all(math.isclose(s, expected[n], rel_tol=1e-4, abs_tol=1e-4) for n, s in query["hits"])
    )


def check_events(events: list[Json]) -> list[Violation]:
    """Checks that each result is that of one state which the tenant had during the query."""
    violations = []
    for tenant, max_part_count in MAX_PART_COUNTS.items():
        own = [event for event in events if event.get("tenant") == tenant]
        writes = select_events(own, "hybrid_write")
        starts, ends = [e["start"] for e in writes], [e["end"] for e in writes]
        states: list[State] = [{}]
        for write in writes:
            states.append(apply_writes(states[-1], [write]))
        for query in select_events(own, "hybrid_query"):
            if query["status"] in {400, 404, 409, 500}:
                violations.append(("hybrid_query_failed", str(query)))
            first = bisect.bisect_left(ends, query["start"])
            concurrent = writes[first : bisect.bisect_right(starts, query["end"])]
            is_split = max_part_count > 1
            if "hits" not in query or (is_split and len(concurrent) > MAX_CONCURRENT_WRITES):
                continue
            candidates = iter_states(states[first], concurrent, is_split=is_split)
            if not any(has_scores(query, compute_scores(state, query)) for state in candidates):
                expected = compute_scores(states[first], query)
                violations.append(("wrong_hybrid_result", f"{query}, expected {expected}"))
    return violations
