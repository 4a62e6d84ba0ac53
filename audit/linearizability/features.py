"""Clients whose requests span several reads, shards or collections, each with its own checks."""

import asyncio
import itertools
import math
import time
import uuid

from audit.feature import ClientContext, FeatureClient
from audit.model import Json, Response

ARTICLES, HANDOVERS = "articles", "handovers"
SHARD_COUNT, PASSAGE_COUNT, PAGE_LENGTH, ANCHOR_ID = 3, 12, 4, 0
# Scores contain the square of a revision modulo this, which float32 holds exactly.
REVISION_MODULUS = 50
ARTICLE_FILTER = {"must": [{"key": "article", "match": {"value": 1}}]}
VECTORS = {"size": 2, "distance": "Dot"}
QUERY = {"query": [1, 0], "with_payload": True}


def build_points(ids: range | list[int]) -> list[Json]:
    """Returns one point for each of `ids`."""
    return [{"id": point_id, "vector": [1, 0]} for point_id in ids]


def build_replacement(tenant: str, revision: int) -> Json:
    """Returns a batch that replaces the article. Only its anchor keeps its id."""
    slope = revision % REVISION_MODULUS
    payload = {"article": 1, "revision": revision}
    points = [
        {
            "id": 100 * revision + rank,
            "vector": [100 - rank, slope],
            "payload": payload | {"rank": rank, "section": rank // 8},
        }
        for rank in range(PASSAGE_COUNT)
    ]
    points.append({"id": ANCHOR_ID, "vector": [1, slope], "payload": payload | {"rank": -1}})
    deletion = {"shard_key": tenant, "filter": ARTICLE_FILTER}
    return {
        "operations": [{"delete": deletion}, {"upsert": {"shard_key": tenant, "points": points}}]
    }


def list_hits(response: Response) -> list[Json]:
    """Returns the points of a scroll, a query or a grouped query."""
    result = response.body["result"]
    groups = result.get("groups")
    return list(result["points"]) if groups is None else [h for g in groups for h in g["hits"]]


class CheckingClient(FeatureClient):
    """Records a violation as soon as a response shows it."""

    def record_check(self, name: str, detail: object, *, is_valid: bool) -> None:
        """Counts one evaluation of the check `name`, and records its failure."""
        self.cluster.record_event("check", name=name)
        if not is_valid:
            self.cluster.record_event("violation", name=name, detail=str(detail)[:2000])

    async def send_request(
        self, method: str, path: str, body: Json | None, timeout_s: float = 6, key: str = ""
    ) -> Response:
        """Sends one attempt to a random host, with the `Idempotency-Key` `key` if it is given."""
        await self.workload.is_active.wait()
        host, headers = self.generator.choice(self.cluster.hosts), {"Idempotency-Key": key}
        return await self.cluster.send_request(
            host, method, path, body, headers=headers if key else {}, timeout_s=timeout_s
        )

    async def repeat_until_answer(
        self, method: str, path: str, body: Json | None, key: str = ""
    ) -> Response:
        """Repeats a request until it succeeds or gets a final refusal."""
        while True:
            response = await self.send_request(method, path, body, key=key)
            if response.status in {200, 400, 404, 409}:
                return response
            await asyncio.sleep(0.2)

    async def create_collection(self, name: str, **fields: object) -> None:
        """Creates a collection of one shard, unless `fields` differ."""
        body = {"vectors": VECTORS, "shard_number": 1} | fields
        await self.repeat_request("PUT", f"/collections/{name}", body)

    async def create_tenant(self, tenant: str, shard_count: int) -> None:
        """Declares a tenant of ARTICLES on `shard_count` shards."""
        body = {"shard_key": tenant, "shards_number": shard_count}
        await self.repeat_request("PUT", f"/collections/{ARTICLES}/shards", body)


class ArticleClient(CheckingClient):
    """Replaces an article from several clients at once, while its tenant moves."""

    def __init__(self, workload: ClientContext, *, is_split: bool) -> None:
        """Sends nothing."""
        super().__init__(workload)
        self.is_split, self.revisions = is_split, itertools.count(1)
        self.tenant, self.path = "", f"/collections/{ARTICLES}/points"
        # By revision: its tenant, and the times of its first attempt and its acknowledgment.
        self.intervals: dict[int, tuple[str, float, float]] = {}

    async def replace_article(self, tenant: str) -> int:
        """Stores a new revision, and returns its number."""
        revision, start = next(self.revisions), time.time()
        self.intervals[revision] = tenant, start, math.inf
        await self.repeat_request("POST", f"{self.path}/batch", build_replacement(tenant, revision))
        self.intervals[revision] = tenant, start, time.time()
        return revision

    def is_revision_current(self, revision: int, tenant: str, start: float) -> bool:
        """Returns whether no later revision of `tenant` was acknowledged before `start`."""
        owner, _, acknowledgment_time = self.intervals[revision]
        return owner == tenant and not any(
            other == tenant and acknowledgment_time < other_start and other_end < start
            for other, other_start, other_end in self.intervals.values()
        )

    async def run_replacements(self, tenant: str) -> None:
        """After each round of concurrent replacements, one of them must remain, whole."""
        writers = [self.replace_article(tenant) for _ in range(self.generator.randint(1, 3))]
        revisions = await asyncio.gather(*writers)
        self.tenant = tenant
        body = {"shard_key": tenant, "limit": 100}
        hits = list_hits(await self.repeat_request("POST", f"{self.path}/scroll", body))
        found = [hit["payload"]["revision"] for hit in hits]
        is_valid = any(found == [revision] * (PASSAGE_COUNT + 1) for revision in revisions)
        is_exposed = self.is_split and len(revisions) > 1
        name = "split_replacements_leave_no_revision" if is_exposed else "replacement_is_lost"
        self.record_check(name, (tenant, revisions, found), is_valid=is_valid)

    async def run_tenants(self) -> None:
        """Uses one tenant after another, because a tenant's moves are limited."""
        while True:
            tenant = uuid.uuid4().hex[:8]
            await self.create_tenant(tenant, SHARD_COUNT if self.is_split else 1)
            for _ in range(12):
                for _ in range(8):
                    await self.run_replacements(tenant)
                    await asyncio.sleep(0.05)
                count = self.generator.randint(2, SHARD_COUNT) if self.is_split else 1
                indexes = self.generator.sample(range(SHARD_COUNT), count)
                body = {"shard_key": tenant, "shard_indexes": indexes}
                await self.send_request(
                    "POST", f"/raftvec/collections/{ARTICLES}/move-tenant", body
                )

    async def run_queries(self) -> None:
        """On one shard, each query must return its hits of one current revision."""
        groups = {"group_by": "section", "limit": 2, "group_size": 2}
        page = {"offset": PAGE_LENGTH, "limit": PAGE_LENGTH}
        queries: list[tuple[str, str, Json, list[int]]] = [
            ("query_mixes_revisions", "query", {"limit": 3}, [0, 1, 2]),
            ("groups_mix_revisions", "query/groups", groups, [0, 1, 8, 9]),
            ("query_by_id_mixes_revisions", "query", {"query": ANCHOR_ID, "limit": 2}, [0, 1]),
            ("offset_page_has_other_ranks", "query", page, [4, 5, 6, 7]),
        ]
        while True:
            await asyncio.sleep(0.05)
            name, route, fields, expected_ranks = self.generator.choice(queries)
            tenant, start = self.tenant, time.time()
            body = QUERY | fields | {"shard_key": tenant}
            if not tenant:
                continue
            response = await self.send_request("POST", f"{self.path}/{route}", body, 2)
            if response.status in {400, 404, 409, 500}:
                self.record_check("valid_read_failed", (body, response), is_valid=False)
            if response.status != 200:
                continue
            hits = [
                (hit["payload"]["revision"], hit["payload"]["rank"], hit["score"])
                for hit in list_hits(response)
            ]
            revision = hits[0][0] if hits else 0
            offset = (revision % REVISION_MODULUS) ** 2 if "query" in fields else 0
            expected = [(revision, rank, 100 - rank + offset) for rank in expected_ranks]
            self.record_check(name, (tenant, hits), is_valid=hits == expected)
            if hits == expected:
                is_current = self.is_revision_current(revision, tenant, start)
                self.record_check("revision_is_stale", (name, tenant, hits), is_valid=is_current)

    async def run_requests(self) -> None:
        """Runs until the task is cancelled."""
        readers = [] if self.is_split else [self.run_queries() for _ in range(3)]
        await asyncio.gather(self.run_tenants(), *readers)


class HandoverClient(CheckingClient):
    """Queries several tenants of one shard, and pages through items that never change."""

    PATH = f"/collections/{HANDOVERS}/points"
    TENANTS = tuple(f"h{number}" for number in range(20))

    async def run_handovers(self) -> None:
        """Keeps item 1 in the first or the last tenant, and changes the paged tenant's size."""
        pairs = [(self.TENANTS[0], self.TENANTS[-1]), (self.TENANTS[-1], self.TENANTS[0])]
        for number, (source, target) in enumerate(itertools.cycle(pairs)):
            upsert = {"shard_key": target, "points": build_points([1])}
            await self.repeat_request("PUT", self.PATH, upsert)
            deletion = {"shard_key": source, "points": [1]}
            await self.repeat_request("POST", f"{self.PATH}/delete", deletion)
            vector = {"": [-1, 0], "s": {"indices": [2], "values": [1]}}
            if number % 2:
                deletion = {"shard_key": "paged", "points": [100]}
                await self.repeat_request("POST", f"{self.PATH}/delete", deletion)
            else:
                upsert = {"shard_key": "paged", "points": [{"id": 100, "vector": vector}]}
                await self.repeat_request("PUT", self.PATH, upsert)
            await asyncio.sleep(0.03)

    async def check_pages(self, name: str, query: Json) -> None:
        """Reads three `search_after` pages, which must have the unchanging ids in order."""
        cursor: Json = {}
        ids = []
        for _ in range(PASSAGE_COUNT // PAGE_LENGTH):
            body = query | {"shard_key": "paged", "limit": PAGE_LENGTH, "search_after": cursor}
            response = await self.repeat_until_answer("POST", f"{self.PATH}/query", body)
            if response.status != 200:
                # A refusal is no wrong answer.
                self.cluster.record_event("page_refusal", name=name, error=response.get_error())
                return
            for hit in list_hits(response):
                ids.append(hit["id"])
                cursor = {key: hit[key] for key in ("score", "id", "statistics") if key in hit}
        self.record_check(name, ids, is_valid=ids == list(range(PASSAGE_COUNT)))

    async def run_queries(self) -> None:
        """Alternates between the query of all tenants and both kinds of pages."""
        sparse_query = {"using": "s", "query": {"indices": [1], "values": [1]}}
        while True:
            for _ in range(3):
                await asyncio.sleep(0.15)
                body = QUERY | {"shard_key": self.TENANTS}
                response = await self.send_request("POST", f"{self.PATH}/query", body, 2)
                if response.status == 200:
                    has_item = bool(list_hits(response))
                    self.record_check("query_of_tenants_misses_item", response, is_valid=has_item)
            await self.check_pages("dense_pages_repeat_or_skip", QUERY)
            await self.check_pages("idf_pages_repeat_or_skip", sparse_query)

    async def run_requests(self) -> None:
        """Runs until the task is cancelled."""
        sparse_vectors = {"s": {"modifier": "idf"}}
        await self.create_collection(
            HANDOVERS, sharding_method="custom", sparse_vectors=sparse_vectors
        )
        points = [
            {"id": n, "vector": {"": [100 - n, 0], "s": {"indices": [1], "values": [100 - n]}}}
            for n in range(PASSAGE_COUNT)
        ]
        await self.repeat_request("PUT", self.PATH, {"shard_key": "paged", "points": points})
        upsert = {"shard_key": self.TENANTS[0], "points": build_points([1])}
        await self.repeat_request("PUT", self.PATH, upsert)
        await asyncio.gather(self.run_handovers(), self.run_queries())


class DeletionClient(CheckingClient):
    """Abandons the deletion of a split tenant at the start of a fault."""

    async def delete_tenant(self, fault_event: asyncio.Event) -> None:
        """Once a read has reported the deletion, no earlier item may return."""
        tenant, path = uuid.uuid4().hex[:8], f"/collections/{ARTICLES}"
        key, scroll = {"shard_key": tenant}, {"shard_key": tenant, "limit": 100}
        await self.create_tenant(tenant, SHARD_COUNT)
        await self.repeat_request(
            "PUT", f"{path}/points", key | {"points": build_points(range(30))}
        )
        await fault_event.wait()
        await asyncio.sleep(self.generator.uniform(0, 0.4))
        timeout_s = self.generator.choice([0.1, 0.25, 1])
        deletion = await self.send_request("POST", f"{path}/shards/delete", key, timeout_s)
        await asyncio.sleep(1)
        read = await self.repeat_until_answer("POST", f"{path}/points/scroll", scroll)
        if deletion.status == 200:
            self.record_check(
                "tenant_deletion_is_lost", (tenant, read), is_valid=read.status == 404
            )
        if read.status != 404:
            return
        await self.repeat_until_answer("PUT", f"{path}/shards", key, uuid.uuid4().hex)
        read = await self.repeat_until_answer("POST", f"{path}/points/scroll", scroll)
        ids = [hit["id"] for hit in list_hits(read)] if read.status == 200 else []
        name = "deleted" if deletion.status == 200 else "half_deleted"
        self.record_check(f"{name}_tenant_regains_items", (tenant, ids), is_valid=not ids)

    async def run_requests(self, fault_event: asyncio.Event) -> None:
        """Runs until the task is cancelled."""
        while True:
            await self.delete_tenant(fault_event)


class AliasRetryClient(CheckingClient):
    """Repeats keyed writes across an alias's switch, and reuses the name of a removed alias."""

    async def change_alias(self, *actions: Json) -> None:
        """Repeats `actions` until they are acknowledged."""
        await self.repeat_request("POST", "/collections/aliases", {"actions": actions})

    async def list_present_ids(self, collection: str, point_id: int) -> list[int]:
        """Returns `[point_id]` if `collection` has that item."""
        path = f"/collections/{collection}/points"
        response = await self.repeat_request("POST", path, {"ids": [point_id]})
        return [point["id"] for point in response.body["result"]]

    async def check_retry(self, alias: str, point_id: int) -> None:
        """An upsert's retry must not store its deleted item in the alias's next collection."""
        path, key = f"/collections/{alias}/points", uuid.uuid4().hex
        upsert = {"points": build_points([point_id])}
        await self.change_alias({"create_alias": {"alias_name": alias, "collection_name": "blue"}})
        status = (await self.repeat_until_answer("PUT", path, upsert, key)).status
        await self.repeat_request("POST", f"{path}/delete", {"points": [point_id]})
        await self.change_alias(
            {"delete_alias": {"alias_name": alias}},
            {"create_alias": {"alias_name": alias, "collection_name": "green"}},
        )
        if status == 200:
            await self.repeat_until_answer("PUT", path, upsert, key)
            found = [await self.list_present_ids(name, point_id) for name in ("blue", "green")]
            detail = alias, point_id, found
            self.record_check(
                "retry_after_alias_switch_revives_item", detail, is_valid=not any(found)
            )

    async def check_name_reuse(self, alias: str, point_id: int) -> None:
        """A write to a new collection must not reach the target of a removed alias of its name."""
        path, host = f"/collections/{alias}", self.cluster.proxy_host
        removal = {"actions": [{"delete_alias": {"alias_name": alias}}]}
        while True:
            await self.cluster.send_request(host, "POST", f"{path}/points/count", {})
            await self.send_request(
                "POST", "/collections/aliases", removal, self.generator.choice([0.03, 0.3])
            )
            aliases = (await self.repeat_request("GET", "/aliases")).body["result"]["aliases"]
            if all(entry["alias_name"] != alias for entry in aliases):
                break
        body = {"vectors": VECTORS, "shard_number": 1}
        if (await self.repeat_until_answer("PUT", path, body)).status != 200:
            return
        upsert = {"points": build_points([point_id])}
        await self.cluster.send_request(host, "PUT", f"{path}/points", upsert)
        found = await self.list_present_ids("green", point_id)
        self.record_check("write_reaches_former_alias_target", alias, is_valid=not found)
        await self.repeat_request("DELETE", path)

    async def run_requests(self) -> None:
        """Runs until the task is cancelled."""
        await asyncio.gather(self.create_collection("blue"), self.create_collection("green"))
        for number in itertools.count():
            await self.check_retry(f"name{number}", 2 * number)
            await self.check_name_reuse(f"name{number}", 2 * number + 1)


async def run_features(context: ClientContext, fault_event: asyncio.Event) -> None:
    """Runs all clients of this module until the task is cancelled."""
    client = CheckingClient(context)
    await client.create_collection(ARTICLES, shard_number=SHARD_COUNT, sharding_method="custom")
    async with asyncio.TaskGroup() as group:
        for is_split in (False, True):
            group.create_task(ArticleClient(context, is_split=is_split).run_requests())
        for _ in range(3):
            group.create_task(DeletionClient(context).run_requests(fault_event))
        group.create_task(HandoverClient(context).run_requests())
        group.create_task(AliasRetryClient(context).run_requests())
