"""Approximate queries of one large tenant, which also provide the load for overloads."""

import asyncio
import contextlib
import json
import statistics
import time
from collections import defaultdict
from collections.abc import AsyncIterator
from pathlib import Path

import aiohttp
import numpy as np

from audit.clients import Workload
from audit.cluster import HTTP_PORT
from audit.feature import FeatureClient, select_events
from audit.model import Json, Violation

COLLECTION_PATH = "/collections/recall"
DIMENSION, TOPIC_COUNT, QUERY_COUNT, HIT_COUNT, BATCH_SIZE = 128, 200, 1000, 10, 100
WINDOW_QUERY_COUNT = 200


class RecallClient(FeatureClient):
    """Upserts items with unchanged vectors, so that the true neighbors stay the same."""

    def __init__(self, workload: Workload, seed: int) -> None:
        """`seed` selects the vectors."""
        super().__init__(workload)
        self.vector_generator = np.random.default_rng(seed)
        self.vectors = np.zeros((0, DIMENSION), np.float32)
        self.searches: list[Json] = []
        self.expected_ids: list[list[int]] = []

    async def import_vectors(self, binary: Path, count: int) -> None:
        """Imports `count` projected vectors of unequal topics, and computes the true neighbors."""
        generator = self.vector_generator
        topics = (generator.random(count + QUERY_COUNT) ** 2 * TOPIC_COUNT).astype(int)
        latent = generator.normal(size=(TOPIC_COUNT, 48))[topics]
        latent += generator.normal(size=latent.shape)
        rows = (latent @ generator.normal(size=(48, DIMENSION))).round(1).astype(np.float32)
        self.vectors = rows[:count]
        for query in rows[count:]:
            self.expected_ids.append(np.argsort(-(self.vectors @ query))[:HIT_COUNT].tolist())
            values = query.astype(float).round(1).tolist()
            self.searches.append({"using": "v1", "query": values, "limit": HIT_COUNT})
        path = self.cluster.directory / "vectors.npy"
        np.save(path, self.vectors)
        body = {"vectors": {"v1": {"size": DIMENSION, "distance": "Dot"}}, "shard_number": 2}
        await self.repeat_request("PUT", COLLECTION_PATH, body)
        options = [
            "--generation=v1",
            "--first-id=0",
            f"--url=http://{self.cluster.hosts[0]}:{HTTP_PORT}",
        ]
        if not await self.cluster.run_command(binary, "import", "recall", path, *options):
            message = f"the import of {path} failed"
            raise RuntimeError(message)
        path.unlink()

    async def run_writes(self) -> None:
        """Replaces 20 items at a time."""
        while True:
            ids = self.generator.sample(range(len(self.vectors)), 20)
            points = [
                {"id": n, "vector": {"v1": self.vectors[n].tolist()}, "payload": {}} for n in ids
            ]
            await self.repeat_request(
                "PUT", COLLECTION_PATH + "/points", {"points": points}, api="native"
            )
            await asyncio.sleep(0.1)

    async def run_queries(self) -> None:
        """Sends single queries through all APIs."""
        while True:
            index = self.generator.randrange(QUERY_COUNT)
            event = {"type": "recall_query", "expected_ids": self.expected_ids[index]}
            await self.send_once(
                event, "POST", COLLECTION_PATH + "/points/query", self.searches[index]
            )
            await asyncio.sleep(0.05)

    async def expect_answers(self, duration_s: float) -> None:
        """Sends queries through the proxy for `duration_s`, of which none may fail."""
        deadline, host = time.monotonic() + duration_s, self.cluster.proxy_host
        while time.monotonic() < deadline:
            api = self.cluster.choose_api(self.generator, is_native=False)
            body, start = self.generator.choice(self.searches), time.time()
            path = COLLECTION_PATH + "/points/query"
            response = await self.cluster.send_request(host, "POST", path, body, api=api)
            error = response.get_error()
            self.cluster.record_event(
                "proxy_query", start=start, status=response.status, error=error
            )
            await asyncio.sleep(0.01)

    async def run_requests(self) -> None:
        """Runs until the task is cancelled."""
        await asyncio.gather(self.run_writes(), self.run_queries(), self.run_queries())

    async def run_load(self, is_running: asyncio.Event, batch_size: int) -> None:
        """Sends batches, or single exact queries, and records one query of each request."""
        first = self.generator.randrange(QUERY_COUNT - batch_size)
        searches, path = (
            self.searches[first : first + batch_size],
            COLLECTION_PATH + "/points/query",
        )
        if batch_size > 1:
            path, body = path + "/batch", json.dumps({"searches": searches})
        else:
            body = json.dumps({**searches[0], "params": {"exact": True}})
        while is_running.is_set():
            host, index = (
                self.generator.choice(self.cluster.hosts),
                self.generator.randrange(batch_size),
            )
            event: Json = {"host": host, "start": time.time(), "status": 0}
            with contextlib.suppress(aiohttp.ClientError, TimeoutError):
                url, timeout = f"http://{host}:{HTTP_PORT}{path}", aiohttp.ClientTimeout(total=6)
                async with self.cluster.http.post(url, data=body, timeout=timeout) as response:
                    result = (await response.json()).get("result")
                    event["status"] = response.status
                if result:
                    points = (result[index] if batch_size > 1 else result)["points"]
                    event["hits"] = [[hit["id"], hit["score"]] for hit in points]
            event_type = "recall_query" if batch_size > 1 else "exact_query"
            self.cluster.record_event(
                event_type, expected_ids=self.expected_ids[first + index], **event
            )
            if event["status"] != 200:
                await asyncio.sleep(0.1)

    @contextlib.asynccontextmanager
    async def send_load(
        self, batch_client_count: int, exact_client_count: int
    ) -> AsyncIterator[None]:
        """Runs clients without pauses while the context is open."""
        is_running = asyncio.Event()
        is_running.set()
        sizes = [BATCH_SIZE] * batch_client_count + [1] * exact_client_count
        clients = asyncio.gather(*(self.run_load(is_running, size) for size in sizes))
        try:
            yield
        finally:
            is_running.clear()
            await clients


def list_window_recalls(events: list[Json]) -> list[tuple[str, float]]:
    """Returns the mean recall through each host, and of each series of consecutive queries."""
    groups: dict[str, list[float]] = defaultdict(list)
    queries = [query for query in select_events(events, "recall_query") if "hits" in query]
    for index, query in enumerate(queries):
        recall = len({n for n, _ in query["hits"]} & set(query["expected_ids"])) / HIT_COUNT
        groups[f"host {query['host']}"].append(recall)
        groups[f"window {index // WINDOW_QUERY_COUNT}"].append(recall)
    return [(k, statistics.fmean(v)) for k, v in groups.items() if len(v) >= WINDOW_QUERY_COUNT]


def check_events(events: list[Json]) -> list[Violation]:
    """Checks the recall, the results' lengths, and the proxy's availability."""
    violations = [
        ("low_recall", str(pair)) for pair in list_window_recalls(events) if pair[1] < 0.95
    ]
    for query in select_events(events, "recall_query"):
        if "hits" in query and len({n for n, _ in query["hits"]}) != HIT_COUNT:
            violations.append(("short_result", str(query)))
        if query["status"] in {400, 404, 409, 500}:
            violations.append(("recall_query_failed", str(query)))
    for query in select_events(events, "exact_query"):
        # Rounding can exchange the last hit with the next one.
        if "hits" in query and set(query["expected_ids"][:-1]) - {n for n, _ in query["hits"]}:
            violations.append(("wrong_exact_result", str(query)))  # noqa: PERF401
    failures = [event for event in select_events(events, "proxy_query") if event["status"] != 200]
    return violations + [("proxy_query_failed", str(event)) for event in failures]
