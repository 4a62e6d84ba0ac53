"""Concurrent clients of shared keys, and the operator that moves their tenants."""

import argparse
import asyncio
import itertools
import json
import math
import random
import time
import traceback
import uuid
from collections.abc import Coroutine
from dataclasses import dataclass, field
from typing import Any

import aiohttp
import grpc  # type: ignore[import-untyped]

from audit.aliases import AliasClient
from audit.cluster import HTTP_PORT, Cluster
from audit.linearizability import model, protocols
from audit.linearizability.check import FINAL_REFUSALS, is_refusal
from audit.linearizability.features import run_features
from audit.linearizability.model import Condition, Item
from audit.linearizability.protocols import Message
from audit.model import Json
from audit.transports import HTTP_STATUSES

COLLECTION, ALIAS = "shared", "shared_alias"
ADMIN_KEY, TENANT_KEY = "a" * 64, "b" * 64
MAX_RUNNING_WRITE_COUNT, MAX_UNKNOWN_WRITE_COUNT, MAX_MOVE_COUNT = 4, 3, 13
STATUSES = HTTP_STATUSES | {"UNAUTHENTICATED": 401, "PERMISSION_DENIED": 403}
ALL_KEYS = list(range(model.KEY_COUNT))
WRITE_WEIGHTS = {
    "upsert": 25, "replace": 12, "delete": 7, "set_payload": 12, "overwrite_payload": 3,
    "delete_payload": 2, "update_dense": 5, "update_sparse": 4, "backfill": 8,
    "upsert_at_version": 5, "activate": 2, "deactivate": 3, "delete_tenant": 1,
    "delete_shard_key": 1,
}  # fmt: skip
STEPPED_WRITE_WEIGHTS = {
    "set_payload": 25,
    "replace": 5,
    "delete": 4,
    "delete_tenant": 2,
    "delete_shard_key": 2,
}
FINAL_ERRORS = ("NOT_FOUND", "INVALID_ARG", "FAILED_PRE", "INCOMPLETE", "again")
BATCH_KINDS = ["upsert", "replace", "set_payload", "delete"]


@dataclass
class Session:
    """A client's tokens and write ids."""

    name: str
    header_tokens: list[str] = field(default_factory=list)
    native_tokens: dict[Any, dict[int, int]] = field(default_factory=dict)
    client_id: bytes = field(default_factory=lambda: uuid.uuid4().bytes)
    sequence: int = 0
    abandoned_writes: list[Json] = field(default_factory=list)


class Workload:
    """The clients, and the writes that they have begun."""

    def __init__(self, cluster: Cluster, options: argparse.Namespace) -> None:
        """Stores its arguments, and sends nothing."""
        self.cluster, self.options, self.generator = cluster, options, random.Random(options.seed)
        self.numbers, self.tenant_numbers = itertools.count(1), itertools.count(1)
        self.active_tenants: list[Json] = []
        self.all_tenants: list[Json] = []
        self.writes: list[Json] = []
        self.tasks: set[asyncio.Task[object]] = set()
        self.shard_count, self.is_running, self.last_acknowledged_start = 3, True, 0.0
        # `fault_event` is set for a moment at the start of each fault.
        self.is_active, self.fault_event = asyncio.Event(), asyncio.Event()
        self.is_active.set()
        cluster.default_headers, cluster.has_new_release = {"api-key": ADMIN_KEY}, True

    def start_task(self, coroutine: Coroutine[Any, Any, object]) -> None:
        """Runs `coroutine` until the history ends, and records an exception as a violation."""
        task = asyncio.create_task(coroutine)
        self.tasks.add(task)
        task.add_done_callback(self.finish_task)

    def finish_task(self, task: asyncio.Task[object]) -> None:
        """Records a client's exception, which would otherwise end its checks silently."""
        self.tasks.discard(task)
        if not task.cancelled() and (error := task.exception()):
            self.record_violation("client_failed", error=traceback.format_exception(error))

    async def pause_client(self, duration_s: float) -> None:
        """Sleeps for `duration_s`, and until the end of an idle period."""
        await asyncio.sleep(duration_s)
        await self.is_active.wait()

    def record_violation(self, name: str, **fields: object) -> None:
        """Records a violation of the check `name`."""
        self.cluster.record_event("violation", name=name, **fields)

    async def send_http(
        self,
        host: str,
        method: str,
        path: str,
        body: Json | bytes | None = None,
        headers: dict[str, str] | None = None,
        timeout_s: float = 6,
        parameters: dict[str, str] | None = None,
    ) -> tuple[int, Any, Any]:
        """Returns (status, result or error, token). The status is 0 without a response."""
        url, timeout = f"http://{host}:{HTTP_PORT}{path}", aiohttp.ClientTimeout(total=timeout_s)
        data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        headers = {"api-key": ADMIN_KEY} | (headers or {})
        try:
            async with self.cluster.http.request(
                method, url, data=data, headers=headers, timeout=timeout, params=parameters
            ) as response:
                text, token = await response.text(), response.headers.get("x-raftvec-session")
                content = json.loads(text) if text.startswith("{") else {"status": text}
                return response.status, content.get("result", content.get("status")), token
        except (aiohttp.ClientError, TimeoutError) as error:
            return 0, type(error).__name__, None

    async def send_grpc(
        self,
        host: str,
        api: str,
        method: str,
        message: Message,
        headers: dict[str, str],
        timeout_s: float,
    ) -> tuple[int, Any, Any]:
        """Returns (HTTP status, response or error, token)."""
        stub = self.cluster.grpc.get_stubs(host)[api == "qdrant"]
        call = getattr(stub, method)(
            message, metadata=list(({"api-key": ADMIN_KEY} | headers).items()), timeout=timeout_s
        )
        try:
            response = await asyncio.wait_for(call, timeout_s + 0.5)
        except TimeoutError:
            return 0, "TimeoutError", None
        except grpc.aio.AioRpcError as error:
            metadata = dict(iter(error.trailing_metadata() or ()))
            if not (details := metadata.get("grpc-status-details-bin")):
                return 0, error.code().name, None
            if api == "qdrant":
                return (
                    STATUSES.get(error.code().name, 504),
                    error.details(),
                    metadata.get("x-raftvec-session"),
                )
            decoded = self.cluster.grpc.api["Error"].FromString(details)
            code = self.cluster.grpc.api["ErrorCode"].Name(decoded.code).removeprefix("ERROR_CODE_")
            return (
                STATUSES.get(code, 504),
                f"{code}: {decoded.message}",
                decoded.token if decoded.HasField("token") else None,
            )
        if api == "native":
            return 200, response, response.token
        return 200, response, dict(iter(await call.initial_metadata())).get("x-raftvec-session")

    async def repeat_http(
        self,
        method: str,
        path: str,
        body: Json | None = None,
        statuses: tuple[int, ...] = (200,),
        attempt_count: int = 10**6,
    ) -> tuple[int, Any]:
        """Repeats a keyed request until one of `statuses`, and returns (status, result)."""
        headers = {"idempotency-key": uuid.uuid4().hex}
        for _ in range(attempt_count):
            status, result, _ = await self.send_http(
                self.generator.choice(self.cluster.hosts), method, path, body, headers
            )
            if status in statuses:
                break
            if status in FINAL_REFUSALS or (status == 504 and "again" in str(result)):
                self.cluster.record_event(
                    "operator_refusal", path=path, status=status, error=result
                )
                headers = {"idempotency-key": uuid.uuid4().hex}
            await asyncio.sleep(0.2)
        return status, result

    def merge_token(
        self, session: Session, api: str, token: Message, sent_tokens: list[str]
    ) -> None:
        """Adds a response's `token` to `session`, in place of `sent_tokens`."""
        if token is None:
            return
        if api != "native":
            session.header_tokens = [
                known for known in session.header_tokens if known not in sent_tokens
            ] + [token]
        elif not token.positions:
            session.native_tokens.clear()
        else:
            positions = session.native_tokens.setdefault(token.collection_uuid, {})
            positions |= {
                shard: max(position, positions.get(shard, 0))
                for shard, position in token.positions.items()
            }

    def choose_api(self, kinds: list[str]) -> str:
        """Returns an API that has all `kinds` of request."""
        apis = {"http": 3, "qdrant": 1, "native": 2}
        if set(kinds) & protocols.HTTP_ONLY:
            return "http"
        apis["qdrant"] *= not set(kinds) & protocols.NOT_IN_QDRANT
        apis["native"] *= len(kinds) == 1 and not self.options.proxy_only
        return (
            "native"
            if "upsert_at_version" in kinds
            else self.generator.choices(list(apis), list(apis.values()))[0]
        )

    def choose_host(self, api: str) -> str:
        """Returns a node or the proxy."""
        is_proxied = self.options.proxy_only and api != "native"
        return (
            self.cluster.proxy_host if is_proxied else self.cluster.choose_host(self.generator, api)
        )

    def choose_timeout(self, timeouts_s: list[float]) -> float:
        """Returns one of `timeouts_s`, unless no request may fail."""
        return 30 if self.options.proxy_only else self.generator.choice(timeouts_s)

    def check_availability(self, host: str, status: int, error: object, request: Json) -> None:
        """Records a failed request if `--proxy-only` expects none."""
        is_outage = status in (0, 408, 429, 503, 504) and not any(
            code in str(error) for code in FINAL_ERRORS
        )
        if self.options.proxy_only and host == self.cluster.proxy_host and is_outage:
            self.record_violation(
                "proxy_request_failed",
                status=status,
                error=str(error)[:300],
                request=request["kind"],
                tenant=request["tenant"],
            )

    def choose_collection(self, tenant: Json) -> str:
        """Returns the tenant's collection or its alias."""
        return ALIAS if tenant["name"] and self.generator.random() < 0.1 else tenant["collection"]

    def choose_filter(self) -> Condition:
        """Returns a random condition, or None."""
        choose = self.generator.choice
        recent_number = max(1, next(self.numbers) - self.generator.randrange(300))
        filters = [
            None,
            None,
            ["class", choose([0, 1])],
            ["class", choose([0, 1])],
            ["not_class", choose([0, 1])],
        ]
        filters += [
            ["upsert_before", recent_number],
            ["is_edited", choose([True, False])],
            ["has_v2", choose([True, False])],
        ]
        return choose(filters)

    def choose_write(self, tenant: Json, kind: str, *, is_batch: bool = False) -> Json:
        """Returns a random write of `kind`."""
        write, draw = {"kind": kind, "number": next(self.numbers)}, self.generator.random
        small_keys = [key for key in ALL_KEYS if tenant["multiplicities"][key] == 1]
        allowed_keys = ALL_KEYS if draw() < 0.35 else small_keys
        keys = sorted(
            self.generator.sample(
                allowed_keys, self.generator.randint(1, min(4, len(allowed_keys)))
            )
        )
        condition = self.choose_filter()
        if self.options.stepped_writes and max(tenant["multiplicities"]) > 1:
            # Reload both large keys once they are gone, and let most filters match both.
            keys = (
                [0, 1, *keys[-1:]][: 2 + (keys[-1] > 1)]
                if kind in ("upsert", "replace") and not tenant["has_large_keys"] and draw() < 0.7
                else [k for k in keys if k > 1] or [2]
            )
            tenant["has_large_keys"] |= keys[0] == 0
            condition = self.generator.choice([None, None, condition])
        content = {
            "class": self.generator.randrange(2),
            "has_v2": is_batch or draw() < 0.75,
            "has_sparse": draw() < 0.7,
        }
        if kind in ("backfill", "upsert_at_version"):
            if not (seen := [key for key in tenant["seen"] if key in small_keys]):
                return self.choose_write(tenant, "upsert")
            item, version = tenant["seen"][key := self.generator.choice(seen)]
            write |= {"keys": [key], "seen": item, "version": version}
            return write | (
                {"has_embedded_fields": draw() < 0.5} if kind == "backfill" else content
            )
        if kind == "replace":
            return write | content | {"keys": keys, "filter": condition}
        if kind == "upsert":
            write |= {"filter": condition} if draw() < 0.3 else {}
            write |= (
                {"mode": self.generator.choice(["insert_only", "update_only"])}
                if draw() < 0.3
                else {}
            )
            if write.get("mode") == "insert_only":
                write.pop("filter", None)
            return write | content | {"keys": keys}
        if kind in ("update_dense", "update_sparse"):
            write |= {"has_v2": content["has_v2"]} if kind == "update_dense" else {}
            return write | {"keys": keys[:2], "filter": condition if draw() < 0.5 else None}
        if kind in ("delete", "set_payload", "overwrite_payload", "delete_payload"):
            has_class = kind == "overwrite_payload" or (kind == "set_payload" and draw() < 0.6)
            write |= {"class": content["class"]} if has_class else {}
            # A batch joins a delete by filter with a following upsert, and stops at a missing id.
            has_keys = kind == "delete" if is_batch else draw() < 0.4
            return write | ({"keys": keys[:2]} if has_keys else {"filter": condition})
        if kind == "delete_tenant":
            write["is_explicit"] = self.options.explicit_tenants
        if kind == "create_shard_key":
            write["shard_count"] = self.generator.choice(
                [None, 1, 2, 3] if tenant["is_split"] else [None, 1]
            )
        return write

    async def run_write(
        self, session: Session, tenant: Json, writes: list[Json], *, is_persistent: bool = False
    ) -> int:
        """Sends `writes` as one request, with retries, and concurrent and late duplicates."""
        api, draw = self.choose_api([write["kind"] for write in writes]), self.generator.random
        is_collection_change = writes[0]["kind"].endswith("_collection")
        is_keyed = is_persistent or draw() < 0.6
        collection, attempts, headers = self.choose_collection(tenant), [], {}
        if is_keyed and api != "native":
            headers["idempotency-key"] = uuid.uuid4().hex
        if api != "native" and any(map(model.removes_omitted_vectors, writes)):
            headers["x-raftvec-remove-omitted-vectors"] = "true"
        has_sequence = api == "native" and is_keyed and draw() < 0.6
        if api == "native":
            fields = {"target": {"collection": collection, "tenant": tenant["name"]}}
            if has_sequence:
                session.sequence += 1
                fields["write_id"] = {
                    "client_id": session.client_id,
                    "sequence": session.sequence,
                    "lowest_outstanding_sequence": session.sequence,
                }
            elif is_keyed:
                fields["write_id"] = {"client_id": uuid.uuid4().bytes, "sequence": 1}
            method, message = (
                "Write",
                self.cluster.grpc.api["WriteRequest"](
                    **fields, **protocols.build_native_write(tenant, writes[0])
                ),
            )
        elif api == "qdrant":
            method, message = protocols.build_qdrant_write(tenant, writes, collection)
        else:
            method, path, body = protocols.build_http_write(tenant, writes, collection)
            data = body if body is None else json.dumps(body).encode()
        session_name = f"{session.name}-{'native' if api == 'native' else 'header'}"
        for index, write in enumerate(writes):
            write.update(
                {
                    "type": "write",
                    "tenant": tenant["tenant"],
                    "api": api,
                    "is_keyed": is_keyed,
                    "attempts": [],
                }
            )
            write.update(
                {"batch": writes[0]["number"], "batch_index": index + 1} if len(writes) > 1 else {}
            )
            self.writes.append(write)

        async def send_attempt(*, has_session: bool = False) -> int:
            host = self.choose_host(api)
            timeout_s = self.choose_timeout(
                [0.02, 0.2, 1, *[6] * 9] if is_keyed else [0.05, 1, *[6] * 60]
            )
            sent_tokens = list(session.header_tokens) if has_session and api != "native" else []
            attempt_headers = headers | (
                {"x-raftvec-session": ",".join(sent_tokens)} if sent_tokens else {}
            )
            if (
                api != "native"
                and host != self.cluster.proxy_host
                and not is_collection_change
                and draw() < 0.04
            ):
                attempt_headers["x-raftvec-routing"] = "local"
            # Attempts of one write may differ in their API key and in their tenant header.
            if tenant["name"] and draw() < 0.4 and writes[0]["kind"] not in model.STATE_WRITES:
                attempt_headers["api-key"] = TENANT_KEY
            if tenant["name"] and api != "native" and draw() < 0.3:
                attempt_headers["x-raftvec-tenant"] = tenant["name"]
            attempt = {
                "start": time.time(),
                "end": math.inf,
                "status": 0,
                "count": None,
                "host": host,
            }
            records = [dict(attempt) for _ in writes]
            for write, record in zip(writes, records, strict=False):
                write["attempts"].append(record)
            if api == "native":
                message.timeout_ms = (
                    self.generator.choice([2, 5, 20, 100, 500])
                    if draw() < (0.3 if is_keyed else 0.06)
                    else 10_000
                )
            if api == "http":
                parameters = (
                    {"timeout": "1"} if draw() < 0.2 and not self.options.proxy_only else None
                )
                status, result, token = await self.send_http(
                    host, method, path, data, attempt_headers, timeout_s, parameters
                )
            else:
                status, result, token = await self.send_grpc(
                    host, api, method, message, attempt_headers, timeout_s
                )
            results = iter(result if isinstance(result, list) else [result])
            for write, record in zip(writes, records, strict=False):
                record |= {"end": time.time(), "status": status}
                if status != 200:
                    record["error"] = str(result)[:260] + " local" * (
                        "x-raftvec-routing" in attempt_headers
                    )
                elif api == "native":
                    record["count"] = result.affected_count
                elif api == "http":
                    part = next(results)
                    if write["kind"] == "replace":
                        next(results)
                    record["count"] = (
                        part.get("affected_count")
                        if isinstance(part, dict)
                        else int(part)
                        if write["kind"] == "delete_collection"
                        else None
                    )
                if has_session and status == 200:
                    write["session"] = session_name
            self.check_availability(host, status, result, writes[0])
            if status == 500:
                self.record_violation("internal_error", write=writes[0])
            if has_session:
                self.merge_token(session, api, token, sent_tokens)
                if is_collection_change:
                    session.native_tokens.clear()
            attempts.append(status)
            return status

        async def send_duplicate(delay_s: float) -> None:
            await asyncio.sleep(delay_s)
            await send_attempt()

        tenant["running_count"] += 1
        start = time.time()
        if is_keyed and draw() < 0.12:
            self.start_task(send_duplicate(draw() * 0.01))
        for _ in range(
            10**6 if is_persistent else self.generator.choice([1, *[25] * 12]) if is_keyed else 1
        ):
            status = await send_attempt(has_session=True)
            error = writes[0]["attempts"][-1].get("error", "")
            is_final = status == 504 and any(code in error for code in FINAL_ERRORS)
            if status == 200 or status in FINAL_REFUSALS or is_final:
                break
            await asyncio.sleep(draw() * 0.4)
        tenant["running_count"] -= 1
        if status == 200:
            self.last_acknowledged_start = max(self.last_acknowledged_start, start)
            for earlier in session.abandoned_writes if has_sequence else []:
                if earlier["tenant"] == tenant["tenant"] and tenant["name"]:
                    earlier.setdefault("deadline", time.time())
        elif not all(map(is_refusal, attempts)):
            tenant["unknown_count"] += sum(
                write["kind"] not in model.STATE_WRITES or not tenant["is_split"]
                for write in writes
            )
            session.abandoned_writes += writes * has_sequence
        if is_keyed and (status == 200 or status in FINAL_REFUSALS) and draw() < 0.25:
            self.start_task(send_duplicate(self.generator.choice([0.3, 3, 3, 30]) * draw()))
        return status

    def choose_read(self, tenant: Json) -> Json:
        """Returns a random read that the model can check on `tenant`."""
        kinds = [
            "retrieve",
            "retrieve",
            "scroll",
            "ordered_scroll",
            "query",
            "query",
            "query",
            "fusion",
        ]
        is_large = max(tenant["multiplicities"]) > 1
        kinds += [] if tenant["is_split"] else ["count", "facet", "describe"] * (1 + is_large)
        kinds += [] if tenant["name"] or tenant["is_split"] else ["exists"] * 2
        read = {"kind": self.generator.choice(kinds), "limit": 10}
        if read["kind"] in ("describe", "exists"):
            return read
        if read["kind"] == "retrieve":
            return read | {
                "keys": sorted(
                    self.generator.sample(ALL_KEYS, self.generator.randint(2, len(ALL_KEYS)))
                )
            }
        read["filter"] = self.choose_filter() if self.generator.random() < 0.5 else None
        if read["kind"] in ("count", "facet"):
            return read | {"field": self.generator.choice("uce")}
        if read["kind"] == "query":
            read |= {
                "using": self.generator.choice([model.V1, model.V2, model.S]),
                "is_exact": self.generator.random() < 0.3,
            }
        if (
            is_large
            and not tenant["is_split"]
            and read["kind"] != "fusion"
            and read.get("using") != model.S
            and self.generator.random() < 0.5
        ):
            return read | {"is_partial": True}
        return read | ({"keys": ALL_KEYS} if is_large else {})

    def decode_points(self, tenant: Json, read: Json, points: list[Json]) -> None:
        """Adds the items and versions to `read`, and check what the response alone decides."""
        items: dict[int, Item] = {}
        versions, scores, problems = {}, [], []
        for point in points:
            key, vectors, payload = (
                (point["id"] - tenant["first_id"]) % protocols.ID_STRIDE,
                point["vector"],
                point["payload"],
            )
            values: list[Any] = [
                vectors["v1"][0],
                vectors["v2"][2] if "v2" in vectors else None,
                vectors["s"]["values"][1] if "s" in vectors else None,
            ]
            numbers = [
                None if value is None else int(value) // protocols.ID_STRIDE for value in values
            ]
            item = (payload.get("u"), payload.get("c"), payload.get("e"), *numbers)
            if not 0 <= point["id"] - tenant["first_id"] < 10**6 or any(
                v is not None and v % protocols.ID_STRIDE != key for v in values
            ):
                problems.append("foreign_item")
            if items.setdefault(key, item) != item:
                problems.append("write_is_partly_visible")
            if "version" in point:
                versions[key] = point["version"]
                tenant["seen"][key] = item, point["version"]
            scores.append(values)
        if len({point["id"] for point in points}) != len(points):
            problems.append("repeated_id")
        actual: list[Any] = [point.get("score") for point in points]
        if read["kind"] == "query":
            expected = [values[read["using"] - model.V1] or 0 for values in scores]
            if read["using"] == model.S and points:
                is_complete = not read["filter"] and "keys" not in read
                weight = (
                    math.log(1 + 0.5 / (len(points) + 0.5))
                    if is_complete
                    else actual[0] / (expected[0] or 1)
                )
                expected = [score * weight for score in expected]
        elif read["kind"] == "fusion":
            rankings = [
                sorted((v[field] for v in scores if v[field]), reverse=True) for field in (0, 2)
            ]
            expected = [
                sum(1 / (r.index(v[f]) + 2) for r, f in zip(rankings, (0, 2), strict=False) if v[f])
                for v in scores
            ]
        if read["kind"] in ("query", "fusion") and (
            actual != sorted(actual, reverse=True)
            or not all(
                math.isclose(a, b, rel_tol=1e-4) for a, b in zip(actual, expected, strict=False)
            )
        ):
            problems.append("wrong_scores")
        order = [
            (point["payload"].get("u") * (read["kind"] == "ordered_scroll"), point["id"])
            for point in points
        ]
        if "scroll" in read["kind"] and order != sorted(order):
            problems.append("wrong_order")
        for problem in set(problems):
            self.record_violation(problem, read=read, points=points)
        if read["kind"] == "retrieve" and 0 in read["keys"] and read["staleness_s"] is None:
            tenant["has_large_keys"] = 0 in items or (
                tenant["running_count"] > 0 and tenant["has_large_keys"]
            )
        read |= {"items": items, "versions": versions, "hit_count": len(points)}

    async def run_read(
        self, session: Session, tenant: Json, read: Json, *, host: str | None = None
    ) -> int:
        """Sends and records `read`, and returns its status."""
        api = "http" if host else self.choose_api([read["kind"]])
        has_token = not host and (self.generator.random() < 0.5 or len(session.header_tokens) > 4)
        host, collection, headers = (
            host or self.choose_host(api),
            self.choose_collection(tenant),
            {},
        )
        sent_tokens = list(session.header_tokens) if has_token and api != "native" else []
        staleness_ms = (
            2000 if api == "qdrant" else self.generator.choice([2000, 2000, 100, 0, 20_000])
        )
        if sent_tokens:
            headers["x-raftvec-session"] = ",".join(sent_tokens)
        if (
            api != "native"
            and host != self.cluster.proxy_host
            and self.generator.random() < 0.3
            and self.is_running
        ):
            headers["x-raftvec-routing"] = "local"
        session_name = f"{session.name}-{'native' if api == 'native' else 'header'}"
        read |= {
            "type": "read",
            "tenant": tenant["tenant"],
            "api": api,
            "host": host,
            "session": session_name,
            "number": 0,
        }
        read |= {
            "staleness_s": staleness_ms / 1000 if has_token else None,
            "is_local": "x-raftvec-routing" in headers,
        }
        timeout_s, read["start"] = self.choose_timeout([0.5, 1, 6]), time.time()
        if api == "http":
            headers |= (
                {"x-raftvec-tenant": tenant["name"]}
                if read["kind"] == "describe" and tenant["name"]
                else {}
            )
            parameters = {"max_staleness_ms": str(staleness_ms)}
            status, result, token = await self.send_http(
                host,
                *protocols.build_http_read(tenant, read, collection),
                headers,
                timeout_s,
                parameters,
            )
        elif api == "qdrant":
            status, result, token = await self.send_grpc(
                host,
                api,
                *protocols.build_qdrant_read(tenant, read, collection),
                headers,
                timeout_s,
            )
        else:
            tokens = [
                {"collection_uuid": key, "positions": value}
                for key, value in session.native_tokens.items()
                if has_token
            ][-16:]
            target = {"collection": collection, "tenant": tenant["name"]}
            message = self.cluster.grpc.api["ReadRequest"](
                target=target,
                tokens=tokens,
                max_staleness_ms=staleness_ms,
                **protocols.build_native_read(tenant, read),
            )
            status, result, token = await self.send_grpc(host, api, "Read", message, {}, timeout_s)
        read |= {"end": time.time(), "status": status}
        self.merge_token(session, api, token, sent_tokens)
        self.check_availability(host, status, result, read)
        if status in (400, 500) or (status == 409 and read.get("using") != model.V2):
            self.record_violation("valid_read_failed", read=read, error=result)
        if status != 200:
            if status == 404 or (status == 409 and read.get("using") == model.V2):
                self.cluster.record_event(read.pop("type"), **read, error=str(result)[:200])
            return status
        if api != "http":
            result = (
                protocols.convert_native_result
                if api == "native"
                else protocols.convert_qdrant_result
            )(read["kind"], result)
        if read["kind"] in ("count", "exists"):
            read[read["kind"]] = result[read["kind"]]
        elif read["kind"] == "facet":
            read["counts"] = sorted([hit["value"], hit["count"]] for hit in result["hits"])
        elif read["kind"] == "describe":
            v2 = result["generations"]["v2"]
            read["description"] = [result["item_count"], v2["missing_count"], v2["active"]]
        else:
            self.decode_points(
                tenant, read, result if isinstance(result, list) else result["points"]
            )
        self.cluster.record_event(read.pop("type"), **read)
        return status

    async def run_client(self, number: int, write_fraction: float) -> None:
        """Sends reads and writes of random tenants, as one session."""
        session = Session(f"client{number}")
        while self.is_running:
            await self.pause_client(self.generator.random() * self.options.pause_s)
            if not self.active_tenants:
                continue
            tenant = self.generator.choice(
                self.active_tenants if self.generator.random() < 0.97 else self.all_tenants
            )
            for _ in range(self.generator.randint(1, 4)):
                is_writable = (
                    tenant["is_active"]
                    and tenant["running_count"] < MAX_RUNNING_WRITE_COUNT
                    and tenant["unknown_count"] < MAX_UNKNOWN_WRITE_COUNT
                )
                if not (is_writable and self.generator.random() < write_fraction):
                    status = await self.run_read(session, tenant, self.choose_read(tenant))
                    if status == 404 and is_writable and self.generator.random() < 0.3:
                        kind = "create_shard_key" if tenant["name"] else "create_collection"
                        await self.run_write(session, tenant, [self.choose_write(tenant, kind)])
                elif self.generator.random() < 0.05:
                    writes = [
                        self.choose_write(tenant, kind, is_batch=True)
                        for kind in self.generator.choices(BATCH_KINDS, k=2)
                    ]
                    await self.run_write(session, tenant, writes)
                else:
                    weights = WRITE_WEIGHTS | (
                        STEPPED_WRITE_WEIGHTS if self.options.stepped_writes else {}
                    )
                    kind = self.generator.choices(list(weights), list(weights.values()))[0]
                    if kind in model.TENANT_WRITES and not tenant["name"]:
                        kind = "delete_collection" if self.generator.random() < 0.2 else "upsert"
                    await self.run_write(session, tenant, [self.choose_write(tenant, kind)])

    async def run_tenants(
        self, *, is_split: bool, large_count: int = 1, has_own_collection: bool = False
    ) -> None:
        """Creates one tenant after another, and move each until it has too many unknown writes."""
        session = Session(uuid.uuid4().hex)
        while self.is_running:
            number = next(self.tenant_numbers)
            name = f"t{number}"
            tenant: Json = {
                "tenant": name,
                "name": "" if has_own_collection else name,
                "is_split": is_split,
                "first_id": number * 10**6,
            }
            tenant |= {
                "collection": name if has_own_collection else COLLECTION,
                "multiplicities": [large_count, (large_count + 1) // 2, 1, 1, 1],
            }
            tenant["padding_bytes"] = self.options.padding_bytes * (large_count == 1 and number % 2)
            self.cluster.record_event("tenant", **tenant)
            tenant |= {
                "seen": {},
                "running_count": 0,
                "unknown_count": 0,
                "is_active": True,
                "has_large_keys": True,
            }
            admin_path = f"/raftvec/collections/{tenant['collection']}"
            if has_own_collection:
                body = protocols.build_collection_body() | {"shard_number": 1 + is_split}
                await self.repeat_http("PUT", f"/collections/{name}", body, (200, 409))
            elif self.options.explicit_tenants or self.generator.random() < 0.5:
                body = {
                    "shard_key": name,
                    "shards_number": self.generator.randint(1, 3) if is_split else 1,
                }
                await self.repeat_http("PUT", f"/collections/{COLLECTION}/shards", body)
            first_write = self.choose_write(tenant, "replace") | {"keys": ALL_KEYS, "has_v2": True}
            await self.run_write(session, tenant, [first_write], is_persistent=True)
            self.active_tenants.append(tenant)
            self.all_tenants.append(tenant)
            move_count, deadline = 0, time.time() + 45
            while (
                self.is_running
                and tenant["unknown_count"] < MAX_UNKNOWN_WRITE_COUNT
                and move_count < MAX_MOVE_COUNT
                and time.time() < deadline
            ):
                await self.pause_client(self.generator.random() * self.options.move_interval_s)
                shard_count, host = (
                    3 if has_own_collection else self.shard_count,
                    self.generator.choice(self.cluster.hosts),
                )
                if has_own_collection:
                    await self.send_http(
                        host, "POST", f"{admin_path}/add-shards", {"shard_count": shard_count}
                    )
                body = {
                    "shard_indexes": self.generator.sample(
                        range(shard_count), self.generator.randint(1, 3) if is_split else 1
                    )
                }
                body |= {} if has_own_collection else {"shard_key": name}
                status, result, _ = await self.send_http(
                    host, "POST", f"{admin_path}/move-tenant", body
                )
                self.cluster.record_event(
                    "move", name=status, tenant=name, body=body, result=result
                )
                move_count += status == 200
            tenant["is_active"] = False
            self.active_tenants.remove(tenant)
            if has_own_collection and self.is_running:
                await self.run_write(
                    session,
                    tenant,
                    [self.choose_write(tenant, "delete_collection")],
                    is_persistent=True,
                )

    async def run_tenant_listings(self) -> None:
        """Records the item counts of the list of tenants as reads."""
        while self.is_running:
            await self.pause_client(0.15)
            tenants = [t for t in self.active_tenants if t["name"] and not t["is_split"]]
            host, start = self.generator.choice(self.cluster.hosts), time.time()
            status, result, _ = await self.send_http(
                host, "GET", f"/raftvec/collections/{COLLECTION}/tenants", timeout_s=2
            )
            counts = (
                {tenant["name"]: tenant["item_count"] for tenant in result["tenants"]}
                if status == 200
                else {}
            )
            for tenant in tenants if status == 200 else []:
                fields = {
                    "kind": "list_tenants",
                    "api": "http",
                    "host": host,
                    "start": start,
                    "status": 200,
                    "number": 0,
                }
                self.cluster.record_event(
                    "read", tenant=tenant["tenant"], count=counts.get(tenant["name"], 0), **fields
                )

    async def deactivate_for_all_tenants(self) -> None:
        """Deactivates `v2`, records that for each tenant, and repeats the keyed request later."""
        attempt = {"start": time.time(), "end": math.inf, "status": 0, "count": None}
        write = {"type": "write", "kind": "deactivate_all", "api": "http", "attempts": [attempt]}
        path = f"/raftvec/collections/{COLLECTION}/generations/v2/deactivate"
        headers, repetition_end = {"idempotency-key": uuid.uuid4().hex}, math.inf

        async def repeat_request() -> None:
            while True:
                host = self.choose_host("http")
                if (await self.send_http(host, "POST", path, {}, headers))[0] == 200:
                    return
                # Moves and activations can then come between a partial attempt and its retry.
                await asyncio.sleep(self.generator.uniform(0, 4))

        try:
            await repeat_request()
            attempt |= {"end": time.time(), "status": 200}
            await self.pause_client(self.generator.uniform(0, 3))
            await repeat_request()
            repetition_end = time.time()
        finally:
            # The checker uses a repetition only to name a violation that one would explain.
            repetition = {
                "attempts": [attempt | {"status": 0}],
                "deadline": repetition_end,
                "is_repetition": True,
            }
            for tenant in self.all_tenants:
                for fields in ({}, repetition) if tenant["name"] else ():
                    self.writes.append(
                        write | fields | {"tenant": tenant["tenant"], "number": next(self.numbers)}
                    )

    async def run_schema_changes(self) -> None:
        """Changes indexes, generations, shards and replicas."""
        path = f"/collections/{COLLECTION}"
        for step in itertools.count():
            await self.pause_client(self.generator.random() * 3)
            if not self.is_running:
                return
            key, action = (
                self.generator.choice("uce"),
                self.generator.choice(
                    [
                        "index",
                        "drop_index",
                        "generation",
                        "shards",
                        "placement",
                        "deactivation",
                        "deactivation",
                        "voters",
                    ]
                ),
            )
            if action == "index":
                await self.repeat_http(
                    "PUT", f"{path}/index", {"field_name": key, "field_schema": "integer"}
                )
            elif action == "drop_index":
                await self.repeat_http("DELETE", f"{path}/index/{key}")
            elif action == "generation":
                for method, body in (
                    ("PUT", {"size": 4, "distance": "Dot"}),
                    ("DELETE", {"accept_data_loss": True}),
                ):
                    await self.repeat_http(method, f"/raftvec{path}/generations/extra{step}", body)
                    await asyncio.sleep(self.generator.random())
                    _, result = await self.repeat_http("GET", f"/raftvec{path}/generations")
                    if (f"extra{step}" in result["generations"]) != (method == "PUT"):
                        self.record_violation(
                            "generation_change_is_lost", method=method, step=step, result=result
                        )
            elif action == "shards" and self.shard_count < 6 and self.generator.random() < 0.4:
                await self.repeat_http(
                    "POST", f"/raftvec{path}/add-shards", {"shard_count": self.shard_count + 1}
                )
                self.shard_count += 1
            elif action == "deactivation":
                await self.deactivate_for_all_tenants()
            elif action == "voters":
                factor = self.generator.choice(self.options.replication_factors)
                await self.repeat_http(
                    "POST",
                    "/raftvec/cluster/placement",
                    {"collection": COLLECTION, "replication_factor": factor},
                    (200, 400, 409),
                )
            elif action == "placement":
                await self.repeat_http(
                    "POST",
                    "/raftvec/cluster/placement",
                    {"collection": COLLECTION, "min_read_replicas": self.generator.randrange(3)},
                    (200, 409),
                )
            self.cluster.record_event("schema_change", name=action)

    async def create_collection(self) -> None:
        """Initializes the cluster, and creates the shared collection and its alias."""
        await self.repeat_http("POST", "/raftvec/cluster/init", {})
        body = protocols.build_collection_body() | {"shard_number": 3, "sharding_method": "custom"}
        await self.repeat_http("PUT", f"/collections/{COLLECTION}", body)
        await self.repeat_http(
            "POST", f"/raftvec/collections/{COLLECTION}/generations/v2/deactivate", {}
        )
        if self.options.explicit_tenants:
            await self.repeat_http(
                "PUT", f"/raftvec/collections/{COLLECTION}/tenant-policy", {"explicit": True}
            )
        actions = [{"create_alias": {"alias_name": ALIAS, "collection_name": COLLECTION}}]
        await self.repeat_http("POST", "/collections/aliases", {"actions": actions})

    def start_clients(self) -> None:
        """Starts the tenants, the clients and the operator."""
        for is_split in (False, True):
            for _ in range(self.options.small_tenant_count // 2):
                self.start_task(self.run_tenants(is_split=is_split))
            if self.options.large_count > 1:
                is_large_split = is_split and not self.options.stepped_writes
                self.start_task(
                    self.run_tenants(
                        is_split=is_large_split,
                        large_count=self.options.large_count * (1 + is_large_split),
                    )
                )
            if self.options.own_collections:
                self.start_task(self.run_tenants(is_split=is_split, has_own_collection=True))
        for number in range(self.options.client_count):
            self.start_task(self.run_client(number, 0.6 if number % 3 else 0))
        self.start_task(self.run_tenant_listings())
        self.start_task(self.run_schema_changes())
        if self.options.has_features:
            self.start_task(run_features(self, self.fault_event))
            self.start_task(AliasClient(self).run_requests())

    async def check_settled_state(self) -> None:
        """All moves end, every tenant accepts a write, and no replica keeps hidden items."""
        for _ in range(40):
            status, layouts = await self.repeat_http(
                "GET", f"/raftvec/collections/{COLLECTION}/layouts", attempt_count=3
            )
            if status != 200:
                self.record_violation("layouts_are_unavailable", error=layouts)
                return
            running = [
                t
                for t in layouts["tenants"]
                if t["move"] and t["move"]["state"] not in ("finished", "failed")
            ]
            _, cluster_status = await self.repeat_http("GET", "/raftvec/cluster")
            replicas = [
                r
                for node in cluster_status["nodes"]
                for r in node["replicas"]
                if r["collection"] == COLLECTION
            ]
            counts = {(replica["shard_index"], replica["item_count"]) for replica in replicas}
            _, collection = await self.repeat_http("GET", f"/collections/{COLLECTION}")
            if (
                not running
                and len(counts) == len(dict(counts))
                and sum(dict(counts).values()) == collection["points_count"]
            ):
                break
            await asyncio.sleep(1)
        else:
            self.record_violation(
                "state_does_not_settle",
                running=running,
                counts=list(counts),
                total=collection["points_count"],
            )
        for tenant in [tenant for tenant in self.all_tenants if tenant["name"]]:
            body = {"shard_key": tenant["name"], "filter": {"must": [{"has_id": [0]}]}}
            status, error = await self.repeat_http(
                "POST", f"/collections/{COLLECTION}/points/delete", body, (200, 404), 3
            )
            if status not in (200, 404) and "NOT_FOUND" not in str(error):
                self.record_violation("final_write_failed", tenant=tenant["name"], error=error)

    async def finish_history(self) -> None:
        """Stops the clients, read every tenant through every host, and record the writes."""
        self.is_running = False
        await asyncio.sleep(3)
        for _ in range(10):
            for task in self.tasks:
                task.cancel()
            await asyncio.sleep(0.1)
        semaphore = asyncio.Semaphore(16)

        async def read_tenant(tenant: Json, host: str) -> None:
            async with semaphore:
                for _ in range(4):
                    if await self.run_read(
                        Session("final"), tenant, {"kind": "retrieve", "keys": ALL_KEYS}, host=host
                    ) in (200, 404):
                        return
                self.record_violation("final_read_failed", tenant=tenant["tenant"], host=host)

        try:
            await asyncio.wait_for(
                asyncio.gather(
                    *(read_tenant(t, host) for t in self.all_tenants for host in self.cluster.hosts)
                ),
                40,
            )
        except TimeoutError:
            self.record_violation("final_reads_timed_out")
        await self.check_settled_state()
        for write in self.writes:
            self.cluster.record_event(write.pop("type"), **write)
        for path in (f"/raftvec/collections/{COLLECTION}/layouts", "/raftvec/cluster"):
            self.cluster.record_event(
                "status", body=(await self.repeat_http("GET", path, attempt_count=3))[1]
            )
