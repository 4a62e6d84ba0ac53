"""What the clients of aliases, shard keys, hybrid queries and recall have in common."""

import asyncio
import math
import random
import time
import uuid
from typing import Protocol

from audit.cluster import Cluster
from audit.model import Json, Response

VECTORS = {"v1": {"size": 2, "distance": "Dot"}}


def select_events(events: list[Json], event_type: str) -> list[Json]:
    """Returns the events of one type."""
    return [event for event in events if event["type"] == event_type]


def get_latest_effect(write: Json) -> float:
    """Returns the time after which a write that was sent once cannot take effect."""
    return float(write["end"]) if write["status"] == 200 else math.inf


def is_refused(write: Json) -> bool:
    """Returns whether the status of `write` promises that it never applies."""
    return bool(write["status"] == 503 or 400 <= write["status"] < 500)


class ClientContext(Protocol):
    """What a feature's client needs of either audit's workload."""

    cluster: Cluster
    generator: random.Random
    # Cleared while the clients must send nothing.
    is_active: asyncio.Event


class FeatureClient:
    """Sends requests to random hosts."""

    def __init__(self, workload: ClientContext) -> None:
        """Sends nothing."""
        self.workload, self.cluster, self.generator = workload, workload.cluster, workload.generator

    async def repeat_request(
        self, method: str, path: str, body: Json | None = None, *, api: str = "http"
    ) -> Response:
        """Repeats a request with one `Idempotency-Key` until it succeeds."""
        headers = {"Idempotency-Key": str(uuid.uuid4())}
        while True:
            await self.workload.is_active.wait()
            host = self.cluster.choose_host(self.generator, api)
            response = await self.cluster.send_request(
                host, method, path, body, headers=headers, api=api
            )
            is_creation = method == "PUT" and path.count("/") == 2
            if response.status == 200 or (is_creation and response.status == 409):
                return response
            detail = f"{api} {host} {method} {path} {str(body)[:200]}: {response.get_error()}"
            self.cluster.record_event("repetition", detail=detail)
            if response.status in {400, 404, 409, 500}:
                self.cluster.record_event("violation", check="valid_request_failed", detail=detail)
                headers = {"Idempotency-Key": str(uuid.uuid4())}
            await asyncio.sleep(0.2)

    async def send_change(
        self, event: Json, method: str, path: str, body: Json | None, *, api: str = "http"
    ) -> None:
        """Repeats a request, and records `event` with its interval, which may have no end."""
        start, end = time.time(), math.inf
        try:
            await self.repeat_request(method, path, body, api=api)
            end = time.time()
        finally:
            self.cluster.record_event(event.pop("type"), start=start, end=end, **event)

    async def send_once(
        self, event: Json, method: str, path: str, body: Json, headers: dict[str, str] | None = None
    ) -> Response:
        """Sends a request through the API in `event` or any, and adds its status and hits."""
        await self.workload.is_active.wait()
        api = event.setdefault("api", self.cluster.choose_api(self.generator))
        host = self.cluster.choose_host(self.generator, api)
        event |= {"host": host, "start": time.time(), "status": 0}
        try:
            timeout_s = self.generator.choice([1, 6])
            response = await self.cluster.send_request(
                host, method, path, body, headers=headers, api=api, timeout_s=timeout_s
            )
            event |= {"status": response.status, "error": response.get_error()}
            result = response.body.get("result", {})
            if (points := result if isinstance(result, list) else result.get("points")) is not None:
                event["hits"] = [[point["id"], point.get("score")] for point in points]
        finally:
            self.cluster.record_event(event.pop("type"), **event)
        return response
