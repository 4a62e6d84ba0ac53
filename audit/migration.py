"""One sequential client that re-embeds a second collection while its tenants move."""

import asyncio
import itertools
import uuid

from audit.clients import Workload
from audit.model import Json

COLLECTION_PATH = "/collections/migration"
ADMIN_PATH = "/raftvec" + COLLECTION_PATH
TENANTS = ["a", "b", "c", "d", "e", "f"]


def build_vector(generation: int, stamp: int) -> list[int]:
    """Returns a vector whose score for the query [1, 0] identifies both arguments."""
    return [stamp * 100 + generation % 100, 1]


class Migrator:
    """Repeats each request until it succeeds, so it knows the exact state after each step."""

    def __init__(self, workload: Workload) -> None:
        """Starts without items."""
        self.workload, self.cluster = workload, workload.cluster
        self.generator = workload.generator
        self.stamps = itertools.count(1)
        self.items: dict[str, dict[int, int]] = {tenant: {} for tenant in TENANTS}

    async def repeat_request(self, method: str, path: str, body: Json | None = None) -> Json:
        """Returns the body of the first success. A 400, 404 or 409 is a violation."""
        headers = {"Idempotency-Key": str(uuid.uuid4())}
        while await self.workload.is_active.wait():
            host = self.generator.choice(self.cluster.hosts)
            response = await self.cluster.send_request(host, method, path, body, headers=headers)
            self.cluster.record_event(
                "migration_request", host=host, path=path, body=body, error=response.get_error()
            )
            if response.status == 200 or (response.status, path) == (409, COLLECTION_PATH):
                return response.body
            if response.status in {400, 404, 409, 500}:
                detail = f"{host} {method} {path}: {response.get_error()}"
                self.cluster.record_event("violation", check="migration_refused", detail=detail)
                headers = {"Idempotency-Key": str(uuid.uuid4())}
            await asyncio.sleep(0.3)
        raise AssertionError

    def check_equal(self, name: str, actual: object, expected: object) -> None:
        """Records a violation unless `actual` equals `expected`."""
        self.cluster.record_event("migration_check")
        if actual != expected:
            detail = f"{name} is {actual}, expected {expected}"
            self.cluster.record_event("violation", check="migration_state", detail=detail)

    async def change_tenant(self, tenant: str, written: list[int], queried: int) -> None:
        """Upserts items with the generations `written`, deletes one, and queries `queried`."""
        stamp, items = next(self.stamps), self.items[tenant]
        *ids, deleted_id = self.generator.sample(range(30), 6)
        vectors = {f"g{generation}": build_vector(generation, stamp) for generation in written}
        points = [{"id": n, "vector": vectors, "payload": {"stamp": stamp}} for n in ids]
        body: Json = {"shard_key": tenant}
        await self.repeat_request("PUT", COLLECTION_PATH + "/points", {**body, "points": points})
        path = COLLECTION_PATH + "/points/delete"
        await self.repeat_request("POST", path, {**body, "points": [deleted_id]})
        items.update(dict.fromkeys(ids, stamp))
        items.pop(deleted_id, None)
        body |= {"query": [1, 0], "using": f"g{queried}", "limit": 50}
        response = await self.repeat_request("POST", COLLECTION_PATH + "/points/query", body)
        self.check_equal(
            f"the result for {tenant} in g{queried}",
            sorted((point["id"], point["score"]) for point in response["result"]["points"]),
            sorted((n, build_vector(queried, stamp)[0]) for n, stamp in items.items()),
        )

    async def change_items(self, written: list[int], queried: int) -> None:
        """Changes three tenants, and checks the count over all tenants."""
        tenants = self.generator.sample(TENANTS, 3)
        await asyncio.gather(*(self.change_tenant(name, written, queried) for name in tenants))
        response = await self.repeat_request("GET", ADMIN_PATH + "/generations")
        expected_count = sum(map(len, self.items.values()))
        self.check_equal("item_count", response["result"]["item_count"], expected_count)

    async def backfill_tenant(self, tenant: str, old: int) -> None:
        """Backfills generation `old + 1`, with a change between each listing and its backfill."""
        body: Json = {"shard_key": tenant}
        path = f"{ADMIN_PATH}/generations/g{old + 1}/missing"
        while missing := (await self.repeat_request("POST", path, body))["result"]["points"]:
            await self.change_tenant(tenant, [old, old + 1], old)
            points = [
                {
                    "id": point["id"],
                    "version": point["version"],
                    "vector": {f"g{old + 1}": build_vector(old + 1, point["payload"]["stamp"])},
                }
                for point in missing
            ]
            await self.repeat_request("POST", ADMIN_PATH + "/backfill", {**body, "points": points})

    async def run_migrations(self) -> None:
        """Runs the steps of docs/guides/re-embedding.md again and again."""
        specification = {"size": 2, "distance": "Dot"}
        body = {"vectors": {"g0": specification}, "shard_number": 2, "sharding_method": "custom"}
        await self.repeat_request("PUT", COLLECTION_PATH, body)
        for old in itertools.count():
            new = old + 1
            await self.change_items([old], old)
            await self.repeat_request("PUT", f"{ADMIN_PATH}/generations/g{new}", specification)
            await asyncio.gather(*(self.backfill_tenant(tenant, old) for tenant in TENANTS))
            await self.repeat_request("POST", f"{ADMIN_PATH}/generations/g{new}/activate", {})
            await self.change_items([old, new], new)
            await self.repeat_request("POST", f"{ADMIN_PATH}/generations/g{old}/deactivate", {})
            await self.change_items([new], new)
            await self.repeat_request("DELETE", f"{ADMIN_PATH}/generations/g{old}", {})
            self.cluster.record_event("migration")
            await asyncio.sleep(1)
