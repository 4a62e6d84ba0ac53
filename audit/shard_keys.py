"""Creates and deletes one shard key again and again, while clients write to it and read it."""

import asyncio
import bisect
import itertools
import math
import uuid

from audit.feature import VECTORS, FeatureClient, get_latest_effect, is_refused, select_events
from audit.model import Json, Violation

COLLECTION_PATH = "/collections/keys"
TENANT: Json = {"shard_key": "k"}


class ShardKeyClient(FeatureClient):
    """One operator and four clients, which do not know whether the key exists."""

    async def send_step(self, index: int) -> None:
        """Creates the key on one to three shards if `index` is even, and otherwise deletes it."""
        event, path = {"type": "key_change", "index": index}, COLLECTION_PATH + "/shards"
        if index % 2:
            await self.send_change(event, "POST", path + "/delete", TENANT)
        else:
            # A new count moves the tenant, which may move 16 times in 15 minutes.
            counts = [2, 3, 1, 3, 2, 1, 2, 3, 1, 2, 1, 3]
            body = {**TENANT, "shards_number": counts[min(index // 4, len(counts) - 1)]}
            await self.send_change(event, "PUT", path, body)

    async def run_changes(self) -> None:
        """Alternates between deletions and creations."""
        for index in itertools.count(1):
            await asyncio.sleep(self.generator.choice([0, 0.5, 2, 4]))
            await self.send_step(index)

    async def run_client(self, first_id: int) -> None:
        """Writes a new id, retries an acknowledged write, and reads all items, in a loop."""
        path, acknowledged = COLLECTION_PATH + "/points", []
        for item_id in itertools.count(first_id, 4):
            body: Json = {
                **TENANT,
                "points": [{"id": item_id, "vector": {"v1": [1, 0]}, "payload": {}}],
            }
            event: Json = {"type": "key_write", "id": item_id}
            headers = {"Idempotency-Key": str(uuid.uuid4())} if first_id else {}
            response = await self.send_once(event, "PUT", path, body, headers)
            if response.status == 200 and headers:
                acknowledged.append((event["api"], body, headers))
            if acknowledged:
                api, body, headers = self.generator.choice(acknowledged[-100:])
                await self.send_once({"type": "key_retry", "api": api}, "PUT", path, body, headers)
            body = {**TENANT, "limit": 10000}
            await self.send_once({"type": "key_read"}, "POST", path + "/scroll", body)
            await asyncio.sleep(0.15)

    async def run_requests(self) -> None:
        """Runs until the task is cancelled."""
        body = {"vectors": VECTORS, "shard_number": 3, "sharding_method": "custom"}
        await self.repeat_request("PUT", COLLECTION_PATH, body)
        await self.send_step(0)
        await asyncio.gather(self.run_changes(), *map(self.run_client, range(4)))


def check_events(events: list[Json]) -> list[Violation]:
    """Checks that a deleted key answers 404, and that none of its items returns."""
    changes = select_events(events, "key_change")
    starts, ends = [e["start"] for e in changes] + [math.inf] * 2, [e["end"] for e in changes]
    writes = {write["id"]: write for write in select_events(events, "key_write")}
    violations = []
    for event in [*writes.values(), *select_events(events, "key_read")]:
        # The key exists after a change with an even index.
        index = bisect.bisect_left(ends, event["start"]) - 1
        is_stable = event["end"] < starts[index + 1]
        if event["status"] in {400, 409, 500} or (
            is_stable and event["status"] == (200 if index % 2 else 404)
        ):
            violations.append(("key_has_wrong_status", f"after change {index}: {event}"))
        if "hits" not in event:
            continue
        ids = {item_id for item_id, _ in event["hits"]}
        creation_start = starts[index + index % 2]
        for item_id in ids:
            if is_refused(writes[item_id]) or get_latest_effect(writes[item_id]) < creation_start:
                violations.append(("key_has_deleted_item", f"{writes[item_id]} in {event}"))  # noqa: PERF401
        for item_id, write in writes.items() if is_stable and index % 2 == 0 else []:
            is_required = ends[index] < write["start"] < get_latest_effect(write) < event["start"]
            if is_required and item_id not in ids:
                violations.append(("key_lost_item", f"{write} is not in {event}"))
    return violations
