"""Sends a request of the HTTP API's form through either gRPC API, and converts the response."""

import importlib
import json
import struct
import sys
import uuid
from pathlib import Path
from typing import Any

import grpc  # type: ignore[import-untyped]
from google.protobuf.json_format import MessageToDict, ParseDict  # type: ignore[import-untyped]
from qdrant_client import grpc as qdrant

from audit.machines import run_tool
from audit.model import Json, Request, Response

HTTP_STATUSES = {
    "INVALID_ARGUMENT": 400,
    "NOT_FOUND": 404,
    "ALREADY_EXISTS": 409,
    "FAILED_PRECONDITION": 409,
    "GENERATION_INCOMPLETE": 409,
    "OVERLOADED": 429,
    "RESOURCE_EXHAUSTED": 429,
    "INTERNAL": 500,
    "UNIMPLEMENTED": 501,
    "UNAVAILABLE": 503,
    "DISK_FULL": 503,
    "MEMORY_FULL": 503,
}
CHANNEL_OPTIONS = [
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 300),
    # This is the timeout of a connection attempt.
    ("grpc.min_reconnect_backoff_ms", 2000),
    ("grpc.enable_retries", 0),
    ("grpc.enable_http_proxy", 0),
]


def build_native_filter(source: Json) -> Json:
    """Converts a filter of `must` matches."""
    conditions = []
    for condition in source["must"]:
        value = condition["match"]["value"]
        values = [{"text" if isinstance(value, str) else "integer": value}]
        conditions.append({"match_any": {"key": condition["key"], "values": values}})
    return {"and": {"filters": conditions}}


def build_native_vector(name: str, values: list[float]) -> Json:
    """Converts a dense vector."""
    return {"generation": name, "values": struct.pack(f"<{len(values)}f", *values)}


def build_native_items(points: list[Json]) -> list[Json]:
    """Converts the points of an upsert."""
    return [
        {
            "id": {"number": point["id"]},
            "payload": json.dumps(point["payload"]).encode(),
            "vectors": [
                build_native_vector(name, vector)
                for name, vector in point["vector"].items()
                if isinstance(vector, list)
            ],
            "sparse_vectors": [
                {"field": name, **vector}
                for name, vector in point["vector"].items()
                if isinstance(vector, dict)
            ],
        }
        for point in points
    ]


def build_native_write(route: str, body: Json) -> Json:
    """Returns the operation of a `WriteRequest`."""
    if route == "PUT points":
        items = build_native_items(body["points"])
        if "update_mode" in body:
            return {"conditional_upsert": {"items": items, "mode": "UPSERT_MODE_INSERT_ONLY"}}
        return {"upsert": {"items": items}}
    if route == "POST points/batch":
        deletion, upsert = body["operations"]
        items = build_native_items(upsert["upsert"]["points"])
        condition = build_native_filter(deletion["delete"]["filter"])
        return {"conditional_upsert": {"items": items, "delete_filter": condition}}
    selection: Json
    if "filter" in body:
        selection = {"filter": build_native_filter(body["filter"])}
    else:
        selection = {"ids": {"ids": [{"number": n} for n in body["points"]]}}
    if route == "POST points/payload":
        change = {"payload": json.dumps(body["payload"]).encode()}
        return {"edit_payload": {**selection, "set": change}}
    return {"delete_by_filter" if "filter" in body else "delete": next(iter(selection.values()))}


def build_native_query(body: Json) -> Json:
    """Converts a dense, sparse or fused query, or a prefetch."""
    query: Json = {"k": body["limit"], "exact": body.get("params", {}).get("exact", False)}
    if "prefetch" in body:
        query["prefetch"] = list(map(build_native_query, body["prefetch"]))
        query["ranking"] = {
            "rank_fusion" if body["query"]["fusion"] == "rrf" else "score_fusion": {}
        }
    elif isinstance(body["query"], dict):
        query["sparse_vector"] = {"field": body["using"], **body["query"]}
    else:
        query["vector"] = build_native_vector(body["using"], body["query"])
    return query


def build_native_read(route: str, body: Json) -> Json:
    """Returns the operation of a `ReadRequest`."""
    projection = {"payload": "with_payload" in body, "vectors": "with_vector" in body}
    fields: Json = {"filter": build_native_filter(body["filter"])} if "filter" in body else {}
    if route == "POST points/count":
        return {"count": fields}
    fields["projection"] = projection
    if route == "POST points":
        return {"get": {**fields, "ids": [{"number": n} for n in body["ids"]]}}
    if route == "POST points/scroll":
        return {"scroll": {**fields, "limit": body["limit"]}}
    return {"query": {**fields, **build_native_query(body)}}


def convert_native_item(item: Any) -> Json:  # noqa: ANN401
    """Returns an `Item` as a point of the HTTP API."""
    vectors = {v.generation: list(memoryview(v.values).cast("f")) for v in item.vectors}
    payload = json.loads(item.payload or "{}")
    return {"id": item.id.number, "version": item.version, "payload": payload, "vector": vectors}


def convert_native_result(route: str, response: Any) -> object:  # noqa: ANN401
    """Returns the `result` that the HTTP API would have."""
    if route == "POST points/count":
        return {"count": response.count}
    if route == "POST points/query":
        points = [{**convert_native_item(h.item), "score": h.score} for h in response.query.hits]
        return {"points": points, "generation": response.query.generation}
    if route in {"POST points", "POST points/scroll"}:
        points = list(map(convert_native_item, response.page.items))
        return points if route == "POST points" else {"points": points}
    return {"affected_count": response.affected_count}


def build_qdrant_payload(payload: Json) -> Json:
    """Converts a payload of strings and integers."""
    return {
        key: {"string_value" if isinstance(value, str) else "integer_value": value}
        for key, value in payload.items()
    }


def build_qdrant_filter(source: Json) -> Json:
    """Converts a filter of `must` matches."""
    conditions = []
    for condition in source["must"]:
        value = condition["match"]["value"]
        match = {"keyword" if isinstance(value, str) else "integer": value}
        conditions.append({"field": {"key": condition["key"], "match": match}})
    return {"must": conditions}


def build_qdrant_vector(vector: Json | list[float]) -> Json:
    """Converts a sparse or dense vector."""
    return {"sparse": vector} if isinstance(vector, dict) else {"dense": {"data": vector}}


def build_qdrant_fields(route: str, body: Json) -> Json:  # noqa: C901
    """Returns the fields of the call, or of the part of a batch or query, that has `body`."""
    fields: Json = {key: body[key] for key in ("limit", "using", "params") if key in body}
    if "shard_key" in body:
        fields["shard_key_selector"] = {"shard_keys": [{"keyword": body["shard_key"]}]}
    for key, name in (("with_payload", "with_payload"), ("with_vector", "with_vectors")):
        if key in body:
            fields[name] = {"enable": True}
    if route in {"POST points/delete", "POST points/payload"}:
        fields["points" if route.endswith("delete") else "points_selector"] = (
            {"filter": build_qdrant_filter(body["filter"])}
            if "filter" in body
            else {"points": {"ids": [{"num": n} for n in body["points"]]}}
        )
    elif "filter" in body:
        fields["filter"] = build_qdrant_filter(body["filter"])
    if route == "PUT points":
        fields["points"] = [
            {
                "id": {"num": point["id"]},
                "payload": build_qdrant_payload(point["payload"]),
                "vectors": {
                    "vectors": {
                        "vectors": {k: build_qdrant_vector(v) for k, v in point["vector"].items()}
                    }
                },
            }
            for point in body["points"]
        ]
        fields |= {"update_mode": "InsertOnly"} if "update_mode" in body else {}
    elif route == "POST points/payload":
        fields["payload"] = build_qdrant_payload(body["payload"])
    elif route == "POST points":
        fields["ids"] = [{"num": n} for n in body["ids"]]
    elif route == "POST points/batch":
        deletion, upsert = body["operations"]
        fields["operations"] = [
            {"delete_points": build_qdrant_fields("POST points/delete", deletion["delete"])},
            {"upsert": build_qdrant_fields("PUT points", upsert["upsert"])},
        ]
    elif "prefetch" in body:
        fields["prefetch"] = [build_qdrant_fields(route, part) for part in body["prefetch"]]
        fields["query"] = {"fusion": body["query"]["fusion"].upper()}
    elif "query" in body:
        fields["query"] = {"nearest": build_qdrant_vector(body["query"])}
    return fields


def convert_qdrant_point(point: Any) -> Json:  # noqa: ANN401
    """Returns a retrieved or scored point in the form of the HTTP API."""
    payload = {key: getattr(v, v.WhichOneof("kind")) for key, v in point.payload.items()}
    vectors = {name: list(v.dense.data) for name, v in point.vectors.vectors.vectors.items()}
    fields = {name: getattr(point, name) for name in ("score", "version") if hasattr(point, name)}
    return {"id": point.id.num, "payload": payload, "vector": vectors, **fields}


def convert_qdrant_result(route: str, response: Any, generation: str | None) -> object:  # noqa: ANN401
    """Returns the `result` that the HTTP API would have. A write's has no `affected_count`."""
    if route == "POST points/count":
        return {"count": response.result.count}
    if route in {"POST points", "POST points/scroll", "POST points/query"}:
        points = list(map(convert_qdrant_point, response.result))
        return points if route == "POST points" else {"points": points, "generation": generation}
    return {"affected_count": None}


QDRANT_CALLS = {
    "PUT points": ("Upsert", qdrant.UpsertPoints),
    "POST points/delete": ("Delete", qdrant.DeletePoints),
    "POST points/payload": ("SetPayload", qdrant.SetPayloadPoints),
    "POST points/batch": ("UpdateBatch", qdrant.UpdateBatchPoints),
    "POST points": ("Get", qdrant.GetPoints),
    "POST points/scroll": ("Scroll", qdrant.ScrollPoints),
    "POST points/count": ("Count", qdrant.CountPoints),
    "POST points/query": ("Query", qdrant.QueryPoints),
}
READ_ROUTES = {"POST points", "POST points/scroll", "POST points/count", "POST points/query"}


class GrpcClient:
    """Channels to all hosts, and the stubs that the manual tells other languages to generate."""

    def __init__(self, output_directory: Path, port: int) -> None:
        """Generates the stubs of the native API in `output_directory`."""
        directory = Path(__file__).parent.parent / "crates/raftvec-api/proto"
        paths = list(directory.glob("raftvec/v1/*.proto"))
        options = [f"--python_out={output_directory}", f"--grpc_python_out={output_directory}"]
        run_tool(sys.executable, "-m", "grpc_tools.protoc", f"-I{directory}", *options, *paths)
        sys.path.insert(0, str(output_directory))
        self.api: Json = {}
        for name in [*(f"{path.stem}_pb2" for path in paths), "service_pb2_grpc"]:
            self.api |= vars(importlib.import_module(f"raftvec.v1.{name}"))
        self.port = port
        self.stubs: dict[str, tuple[Any, Any]] = {}

    def get_stubs(self, host: str) -> tuple[Any, Any]:
        """Returns the native stub and Qdrant's stub for `host`."""
        if host not in self.stubs:
            channel = grpc.aio.insecure_channel(f"{host}:{self.port}", CHANNEL_OPTIONS)
            self.stubs[host] = (self.api["DataStub"](channel), qdrant.PointsStub(channel))  # type: ignore[no-untyped-call]
        return self.stubs[host]

    def decode_tokens(self, header: str) -> list[Any]:
        """Returns the `SessionToken` messages in a list of results of `merge_tokens`."""
        texts = filter(None, header.split(","))
        return [self.api["SessionToken"].FromString(bytes.fromhex(text)) for text in texts]

    def merge_tokens(self, token: Any, earlier_tokens: list[Any]) -> str:  # noqa: ANN401
        """Returns the highest position of each shard of `token`'s collection, in hexadecimal."""
        for earlier in earlier_tokens:
            if earlier.collection_uuid == token.collection_uuid:
                for shard, position in earlier.positions.items():
                    token.positions[shard] = max(position, token.positions[shard])
        return str(token.SerializeToString().hex())

    async def send_native_call(self, host: str, request: Request) -> Response:
        """Sends `request` to `raftvec.v1.Data`. Its `Idempotency-Key` becomes the client id."""
        collection, route = request.split_path()
        body, stub = request.body or {}, self.get_stubs(host)[0]
        tenant_body = body["operations"][0]["delete"] if "operations" in body else body
        fields: Json = {
            "target": {"collection": collection, "tenant": tenant_body.get("shard_key", "")}
        }
        tokens = self.decode_tokens(request.headers.get("x-raftvec-session", ""))
        metadata = [item for item in request.headers.items() if item[0] == "api-key"]
        if route in READ_ROUTES:
            fields |= build_native_read(route, body)
            fields |= {"tokens": tokens, "max_staleness_ms": request.max_staleness_ms}
            call = stub.Read(
                self.api["ReadRequest"](**fields), timeout=request.timeout_s, metadata=metadata
            )
        else:
            if key := request.headers.get("Idempotency-Key"):
                fields["write_id"] = {"client_id": uuid.UUID(key).bytes, "sequence": 1}
            message = self.api["WriteRequest"](**fields, **build_native_write(route, body))
            call = stub.Write(message, timeout=request.timeout_s, metadata=metadata)
        try:
            response = await call
        except grpc.aio.AioRpcError as error:
            details = dict(iter(error.trailing_metadata() or ())).get("grpc-status-details-bin")
            if not details:
                return Response(0, {"status": error.code().name})
            status = MessageToDict(self.api["Error"].FromString(details))
            code = status.get("code", "").removeprefix("ERROR_CODE_")
            return Response(HTTP_STATUSES.get(code, 504), {"status": status})
        result = convert_native_result(route, response)
        return Response(200, {"result": result}, self.merge_tokens(response.token, tokens))

    async def send_qdrant_call(self, host: str, request: Request) -> Response:
        """Sends `request` to `qdrant.Points`, with its headers as metadata."""
        collection, route = request.split_path()
        name, message_type = QDRANT_CALLS[route]
        fields = build_qdrant_fields(route, request.body or {})
        call = getattr(self.get_stubs(host)[1], name)(
            ParseDict(fields, message_type(collection_name=collection)),
            metadata=[(key.lower(), value) for key, value in request.headers.items()],
            timeout=request.timeout_s,
        )
        try:
            response = await call
        except grpc.aio.AioRpcError as error:
            # A status without details comes from the client's library, as after a lost connection.
            has_details = "grpc-status-details-bin" in dict(iter(error.trailing_metadata() or ()))
            status = HTTP_STATUSES.get(error.code().name, 504) if has_details else 0
            return Response(status, {"status": f"{error.code().name}: {error.details()}"})
        metadata = dict(iter(await call.initial_metadata()))
        result = convert_qdrant_result(route, response, metadata.get("x-raftvec-generation"))
        return Response(200, {"result": result}, metadata.get("x-raftvec-session", ""))
