"""Writers and readers, which record each request and its response."""

import asyncio
import itertools
import random
import time
import uuid

from audit.cluster import Cluster
from audit.model import (
    COLLECTION_PATH,
    DELETED_TENANTS,
    GROUP_COUNT,
    SMALL_ITEM_COUNT,
    Json,
    KeyRange,
    Response,
    apply_operation,
    build_filter,
    build_request,
    list_key_ranges,
)

SMALL_KINDS = ["upsert"] * 3 + ["insert", "delete", "edit", "filtered_delete", "filtered_edit"]


class Writer:
    """The only writer of a key range. It repeats an unknown write until it is acknowledged."""

    def __init__(self, workload: "Workload", key_range: KeyRange) -> None:
        """Starts with an empty range."""
        self.workload, self.key_range = workload, key_range
        self.state: Json = {}
        self.token = ""
        self.acknowledged: list[Json] = []
        self.last_acknowledged_start = 0.0
        self.last_edit_stamp = -1
        self.is_native = key_range.name.endswith("w1")

    def choose_operation(self, stamp: int) -> Json:
        """Returns a random operation, or the next one of a bulk range's cycle."""
        generator, key_range = self.workload.generator, self.key_range
        if key_range.bulk_item_count:
            total = self.state.get("total", 0)
            if total < key_range.bulk_item_count:
                first_id, count = key_range.first_id + total, 1500
                return {"kind": "bulk_load", "stamp": stamp, "first_id": first_id, "count": count}
            if len(self.state) == 1:
                self.last_edit_stamp = stamp
                return {"kind": "bulk_edit", "stamp": stamp}
            return {"kind": "bulk_delete", "stamp": stamp}
        may_delete = self.workload.deletes_tenants and key_range.tenant in DELETED_TENANTS
        if may_delete and self.state and generator.random() < 0.03:
            return {"kind": "tenant_deletion", "stamp": stamp}
        all_ids = range(key_range.first_id, key_range.first_id + SMALL_ITEM_COUNT)
        kind, group = generator.choice(SMALL_KINDS), generator.randrange(GROUP_COUNT)
        ids = generator.sample(all_ids, generator.randint(1, 5))
        if self.workload.cluster.has_new_release and generator.random() < 0.1:
            kind, ids = "replacement", [n for n in all_ids if n % GROUP_COUNT == group]
            ids = generator.sample(ids, generator.randint(1, 3))
        elif kind.startswith("filtered"):
            ids = [item_id for item_id in all_ids if item_id % GROUP_COUNT == group]
        elif kind == "edit":
            existing = [item_id for item_id in ids if str(item_id) in self.state]
            kind, ids = (kind, existing) if existing else ("upsert", ids)
        return {"kind": kind, "stamp": stamp, "ids": ids, "group": group}

    async def send_attempt(self, write: Json, key: str) -> Response:
        """Sends `write` to a random host, sometimes with a timeout that interrupts it."""
        workload = self.workload
        method, path, body = build_request(self.key_range, write["operation"])
        host = workload.cluster.choose_host(workload.generator, write["api"])
        timeout_s = workload.generator.choice([0.01, 0.05, 1, 1, 2, 2, 2, 6, 6, 6])
        headers = {"Idempotency-Key": key}
        if self.token:
            headers["x-raftvec-session"] = self.token
        response = await workload.cluster.send_request(
            host, method, path, body or None, headers=headers, timeout_s=timeout_s, api=write["api"]
        )
        write["attempts"].append([time.time(), host, response.status, response.get_error()])
        if response.status == 200:
            result = response.body["result"]
            result = result[0] if isinstance(result, list) else result
            write["affected_count"] = result["affected_count"] if isinstance(result, dict) else None
        return response

    async def send_write(self, operation: Json) -> None:
        """Sends a new write. It is abandoned only if its first attempt is refused."""
        write: Json = {"operation": operation, "key": str(uuid.uuid4()), "attempts": []}
        write |= {"range": self.key_range.name, "start": time.time(), "outcome": "unknown"}
        cluster, generator = self.workload.cluster, self.workload.generator
        needs_http = operation["kind"] in {"tenant_deletion", "bulk_load"}
        api = cluster.choose_api(generator, is_native=self.is_native)
        write["api"] = "http" if needs_http else api
        try:
            while (response := await self.send_attempt(write, write["key"])).status != 200:
                is_refused = response.status == 503 or 400 <= response.status < 500
                if is_refused and len(write["attempts"]) == 1:
                    write["outcome"] = "refused"
                    return
                await asyncio.sleep(0.1)
            write["outcome"] = "acknowledged"
            self.state, self.token = apply_operation(self.state, operation), response.token
            self.acknowledged.append(write)
            self.last_acknowledged_start = write["start"]
        finally:
            self.workload.cluster.record_event("write", **write)

    async def repeat_write(self) -> None:
        """Sends an acknowledged write again, which must have no effect."""
        generator = self.workload.generator
        original = generator.choice(self.acknowledged[-generator.choice([3, 30, 3000]) :])
        retry: Json = {"operation": original["operation"], "attempts": [], "api": original["api"]}
        key = str(uuid.uuid4()) if self.workload.plants_violation else original["key"]
        await self.send_attempt(retry, key)
        self.workload.cluster.record_event(
            "retry", range=self.key_range.name, expected_count=original["affected_count"], **retry
        )

    async def run_writes(self) -> None:
        """Writes until the task is cancelled."""
        for stamp in itertools.count(1):
            await self.workload.is_active.wait()
            await self.send_write(self.choose_operation(stamp))
            if self.acknowledged and self.workload.generator.random() < 0.25:
                await self.repeat_write()
            await asyncio.sleep(0.6 if self.key_range.bulk_item_count else 0.08)


class Workload:
    """All writers and readers of a run."""

    def __init__(self, cluster: Cluster, seed: int, *, plants_violation: bool) -> None:
        """With `plants_violation`, retries use new keys and therefore apply twice."""
        self.cluster, self.plants_violation = cluster, plants_violation
        self.generator = random.Random(seed)
        self.deletes_tenants = True
        self.is_active = asyncio.Event()
        self.is_active.set()
        self.writers = [Writer(self, key_range) for key_range in list_key_ranges()]

    def build_read(self, writer: Writer, kind: str) -> tuple[str, Json, Json]:
        """Returns the path and body of a read, and the fields that describe it in the history."""
        key_range = writer.key_range
        body: Json = {"shard_key": key_range.tenant, "filter": build_filter(range=key_range.name)}
        if key_range.bulk_item_count:
            key = "total"
            if kind == "scroll":
                key = f"edit{writer.last_edit_stamp}"
                body["filter"] = build_filter(range=key_range.name, edit=writer.last_edit_stamp)
            return "/points/count", body, {"kind": "count", "key": key}
        body |= {"with_payload": True, "with_vector": True}
        if kind == "retrieve":
            del body["filter"]
            ids = list(range(key_range.first_id, key_range.first_id + SMALL_ITEM_COUNT))
            return "/points", {**body, "ids": ids}, {"kind": kind}
        if kind == "scroll":
            return "/points/scroll", {**body, "limit": 50}, {"kind": kind}
        using = self.generator.choice(["v1", "v2"])
        body |= {"query": [1, 0, 0, 0], "using": using, "limit": 50}
        body["params"] = {"exact": kind == "exact"}
        return "/points/query", body, {"kind": kind, "using": using}

    async def send_read(
        self, host: str, writer: Writer, kind: str, headers: dict[str, str], **fields: object
    ) -> Response:
        """Reads a whole key range, and records the response together with `fields`."""
        path, body, event = self.build_read(writer, kind)
        event |= {"range": writer.key_range.name, "host": host, "start": time.time(), **fields}
        path = event.get("collection_path", COLLECTION_PATH) + path
        api = event.setdefault("api", "http")
        response = await self.cluster.send_request(
            host,
            "POST",
            path,
            body,
            headers=headers,
            api=api,
            max_staleness_ms=event.get("max_staleness_ms"),
        )
        if response.status == 200:
            self.cluster.record_event("read", result=response.body["result"], **event)
        else:
            error = response.get_error()
            self.cluster.record_event("failed_read", status=response.status, error=error, **event)
        return response

    async def run_reads(self, session: int, fixed_host: str | None) -> None:
        """Reads as one session, through `fixed_host` or else through random hosts."""
        generator, token = self.generator, ""
        writer, is_native = self.writers[0], fixed_host is None and session % 2 == 0
        while await self.is_active.wait():
            api = self.cluster.choose_api(generator, is_native=is_native)
            host = fixed_host or self.cluster.choose_host(generator, api)
            if generator.random() < 0.4:
                writer = generator.choice(self.writers)
            headers: dict[str, str] = {}
            fields: Json = {"session": session, "api": api}
            if host != self.cluster.proxy_host and not is_native and generator.random() < 0.4:
                headers["x-raftvec-routing"] = "local"
            uses_token = bool(token) and generator.random() < 0.6
            if uses_token:
                headers["x-raftvec-session"] = token
                fields["max_staleness_ms"] = generator.choice([300, 2000, 60000, 60000])
                if api == "qdrant":
                    fields["max_staleness_ms"] = 2000
                if writer.token and writer.is_native == is_native and generator.random() < 0.5:
                    headers["x-raftvec-session"] += "," + writer.token
                    fields["token_write_count"] = len(writer.acknowledged)
            fields["is_in_session"] = uses_token or not token
            kind = generator.choice(["retrieve", "scroll", "exact", "approximate"])
            response = await self.send_read(host, writer, kind, headers, **fields)
            if response.status == 200 and fields["is_in_session"]:
                token = response.token
            await asyncio.sleep(0.04)
