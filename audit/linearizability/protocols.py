"""Encodes the operations of model.py for HTTP, Qdrant's gRPC and the native gRPC API."""

import json
from collections.abc import Iterable
from typing import Any

from qdrant_client import grpc as qdrant

from audit.linearizability import model
from audit.linearizability.model import Condition
from audit.model import Json
from audit.transports import build_native_query, build_native_vector

# A protobuf message. The native API's classes are generated at run time.
Message = Any

ID_STRIDE = 8
HTTP_ONLY = {"delete_collection", "create_collection", "describe", "exists"}
NOT_IN_QDRANT = {"backfill", "upsert_at_version", "delete_tenant", "activate", "deactivate"}
NOT_IN_QDRANT |= {"delete_shard_key", "create_shard_key"}
VECTOR_NAMES = {model.V1: "v1", model.V2: "v2", model.S: "s"}


def list_ids(tenant: Json, keys: Iterable[int]) -> list[int]:
    """Returns all ids that `keys` stand for."""
    counts = tenant["multiplicities"]
    return [tenant["first_id"] + key + ID_STRIDE * n for key in keys for n in range(counts[key])]


def build_vectors(
    point_id: int,
    number: int,
    *,
    has_v1: bool = True,
    has_v2: bool = False,
    has_sparse: bool = False,
) -> Json:
    """A score is number * ID_STRIDE + key, which float32 holds exactly."""
    score = float(number * ID_STRIDE + point_id % ID_STRIDE)
    vectors = {"v1": [score, 1.0]} if has_v1 else {}
    vectors |= {"v2": [1.0, 0.0, score]} if has_v2 else {}
    return vectors | (
        {"s": {"indices": [number % 3, 10], "values": [1.0, score]}} if has_sparse else {}
    )


def build_filter(tenant: Json, condition: Condition, keys: list[int] | None = None) -> Json:
    """Returns the HTTP filter of `condition`, limited to the first id of each of `keys`."""
    must: list[Json] = []
    must_not: list[Json] = []
    kind, value = condition or [None, []]
    if kind in ("class", "not_class"):
        (must if kind == "class" else must_not).append({"key": "c", "match": {"value": value}})
    elif kind == "upsert_before":
        must.append({"key": "u", "range": {"lt": value}})
    elif kind == "is_edited":
        (must_not if value else must).append({"is_empty": {"key": "e"}})
    elif kind == "has_v2":
        (must if value else must_not).append({"has_vector": "v2"})
    elif kind == "keys":
        must.append({"has_id": list_ids(tenant, value)})
    if keys is not None:
        must.append({"has_id": [tenant["first_id"] + key for key in keys]})
    return {"must": must, "must_not": must_not}


def build_batch_operations(tenant: Json, write: Json) -> list[Json]:
    """Returns the elements of `operations` in points/batch that equal `write`."""
    kind, number = write["kind"], write["number"]
    base = {"shard_key": tenant["name"]} if tenant["name"] else {}
    ids, condition = (
        list_ids(tenant, write.get("keys", ())),
        build_filter(tenant, write.get("filter")),
    )
    update_filter = (
        {"update_filter": condition} if write.get("filter") and kind != "replace" else {}
    )
    if kind in ("upsert", "replace", "upsert_at_version"):
        options = {name: write[name] for name in ("has_v2", "has_sparse")}
        payload = {"u": number, "c": write["class"]}
        payload |= {"padding": "p" * tenant["padding_bytes"]} if tenant["padding_bytes"] else {}
        points = [
            {"id": i, "vector": build_vectors(i, number, **options), "payload": payload}
            for i in ids
        ]
        body = base | {"points": points} | update_filter
        body |= {"update_mode": write["mode"]} if "mode" in write else {}
        return [{"delete": base | {"filter": condition}}] * (kind == "replace") + [{"upsert": body}]
    if kind in ("update_dense", "update_sparse"):
        is_dense = kind == "update_dense"
        options = {"has_v1": is_dense, "has_v2": write.get("has_v2"), "has_sparse": not is_dense}
        points = [{"id": i, "vector": build_vectors(i, number, **options)} for i in ids]
        return [{"update_vectors": base | {"points": points} | update_filter}]
    body = base | ({"points": ids} if "keys" in write else {"filter": condition})
    new_class = {"c": write["class"]} if "class" in write else {}
    fields: Json = {
        "delete": {},
        "set_payload": {"payload": {"e": number} | new_class},
        "overwrite_payload": {"payload": {"u": number} | new_class},
        "delete_payload": {"keys": ["e"]},
    }
    return [{kind: body | fields[kind]}]


WRITE_ROUTES = {
    "upsert": ("PUT", "points"),
    "delete": ("POST", "points/delete"),
    "update_vectors": ("PUT", "points/vectors"),
    "set_payload": ("POST", "points/payload"),
    "overwrite_payload": ("PUT", "points/payload"),
    "delete_payload": ("POST", "points/payload/delete"),
}


def build_collection_body() -> Json:
    """Returns the body of a collection's creation."""
    vectors = {"v1": {"size": 2, "distance": "Dot"}, "v2": {"size": 3, "distance": "Dot"}}
    return {"vectors": vectors, "sparse_vectors": {"s": {"modifier": "idf"}}, "shard_number": 2}


def build_http_write(tenant: Json, writes: list[Json], collection: str) -> tuple[str, str, Any]:
    """Returns (method, path, body)."""
    write, path = writes[0], f"/collections/{collection}"
    kind, base = write["kind"], {"shard_key": tenant["name"]} if tenant["name"] else {}
    if kind == "backfill":
        (point_id,), seen = list_ids(tenant, write["keys"]), write["seen"]
        vector = build_vectors(point_id, seen[model.V1], has_v1=False, has_v2=True)
        point = {"id": point_id, "version": write["version"], "vector": vector}
        point |= {"embedded_fields": {"u": seen[model.U]}} if write["has_embedded_fields"] else {}
        return "POST", f"/raftvec{path}/backfill", base | {"points": [point]}
    shard_count = {"shards_number": write["shard_count"]} if write.get("shard_count") else {}
    routes: Json = {
        "activate": ("POST", f"/raftvec{path}/generations/v2/activate", base),
        "deactivate": ("POST", f"/raftvec{path}/generations/v2/deactivate", base),
        "delete_tenant": ("DELETE", f"/raftvec{path}/tenants/{tenant['name']}", None),
        "delete_shard_key": ("POST", f"{path}/shards/delete", base),
        "create_shard_key": ("PUT", f"{path}/shards", base | shard_count),
        "delete_collection": ("DELETE", path, None),
        "create_collection": (
            "PUT",
            path,
            build_collection_body() | {"shard_number": 1 + tenant["is_split"]},
        ),
    }
    if kind in routes:
        method, route, body = routes[kind]
        return method, route, body
    operations = [part for write in writes for part in build_batch_operations(tenant, write)]
    if len(operations) > 1:
        return "POST", f"{path}/points/batch", {"operations": operations}
    ((name, body),) = operations[0].items()
    return WRITE_ROUTES[name][0], f"{path}/{WRITE_ROUTES[name][1]}", body


def build_http_read(tenant: Json, read: Json, collection: str) -> tuple[str, str, Any]:
    """Returns (method, path, body)."""
    kind, path = read["kind"], f"/collections/{collection}"
    if kind in ("describe", "exists"):
        return (
            "GET",
            f"/raftvec{path}/generations" if kind == "describe" else f"{path}/exists",
            None,
        )
    body = {"shard_key": tenant["name"]} if tenant["name"] else {}
    projection = {"with_payload": True, "with_vector": True}
    if kind == "retrieve":
        return (
            "POST",
            f"{path}/points",
            body | projection | {"ids": [tenant["first_id"] + k for k in read["keys"]]},
        )
    if read.get("filter") or "keys" in read:
        body["filter"] = build_filter(tenant, read.get("filter"), read.get("keys"))
    if kind == "count":
        return "POST", f"{path}/points/count", body
    if kind == "facet":
        return "POST", f"{path}/facet", body | {"key": read["field"], "limit": 100}
    body |= projection | {"limit": read["limit"]}
    if kind in ("scroll", "ordered_scroll"):
        return (
            "POST",
            f"{path}/points/scroll",
            body | ({"order_by": "u"} if kind != "scroll" else {}),
        )
    queries: dict[int, Json] = {
        model.V1: {"using": "v1", "query": [1.0, 0.0]},
        model.V2: {"using": "v2", "query": [0.0, 0.0, 1.0]},
        model.S: {"using": "s", "query": {"indices": [10], "values": [1.0]}},
    }
    if kind == "fusion":
        prefetch = [queries[field] | {"limit": read["limit"]} for field in (model.V1, model.S)]
        return (
            "POST",
            f"{path}/points/query",
            body | {"prefetch": prefetch, "query": {"fusion": "rrf"}},
        )
    return (
        "POST",
        f"{path}/points/query",
        body | queries[read["using"]] | {"params": {"exact": read["is_exact"]}},
    )


def convert_qdrant_filter(source: Json) -> Json:
    """Converts an HTTP filter."""

    def convert_condition(condition: Json) -> Json:
        if "has_id" in condition:
            return {"has_id": {"has_id": [{"num": i} for i in condition["has_id"]]}}
        if "has_vector" in condition:
            return {"has_vector": condition}
        if "match" in condition:
            return {
                "field": {
                    "key": condition["key"],
                    "match": {"integer": condition["match"]["value"]},
                }
            }
        return {"field": condition} if "range" in condition else condition

    return {name: list(map(convert_condition, conditions)) for name, conditions in source.items()}


def convert_qdrant_vector(vector: Json | list[float]) -> Json:
    """Converts a dense or sparse vector."""
    return {"sparse": vector} if isinstance(vector, dict) else {"dense": {"data": vector}}


def convert_qdrant_body(name: str, body: Json) -> Json:
    """Converts the HTTP body of the request `name` to the fields of its message."""
    fields: Json = {
        key: body[key] for key in ("limit", "using", "params", "keys", "key") if key in body
    }

    def convert_payload(payload: Json) -> Json:
        return {
            key: qdrant.Value(**{"string_value" if key == "padding" else "integer_value": value})
            for key, value in payload.items()
        }

    if "shard_key" in body:
        fields["shard_key_selector"] = {"shard_keys": [{"keyword": body["shard_key"]}]}
    if "with_payload" in body:
        fields |= {"with_payload": {"enable": True}, "with_vectors": {"enable": True}}
    if "update_filter" in body:
        fields["update_filter"] = convert_qdrant_filter(body["update_filter"])
    if "update_mode" in body:
        fields["update_mode"] = body["update_mode"].title().replace("_", "")
    if "payload" in body:
        fields["payload"] = convert_payload(body["payload"])
    if "ids" in body:
        fields["ids"] = [{"num": i} for i in body["ids"]]
    if "order_by" in body:
        fields["order_by"] = {"key": body["order_by"]}
    if name in ("upsert", "update_vectors"):
        fields["points"] = []
        for point in body["points"]:
            vectors = {
                k: qdrant.Vector(**convert_qdrant_vector(v)) for k, v in point["vector"].items()
            }
            converted = {"id": {"num": point["id"]}, "vectors": {"vectors": {"vectors": vectors}}}
            fields["points"].append(
                converted
                | ({"payload": convert_payload(point["payload"])} if name == "upsert" else {})
            )
    elif name in WRITE_ROUTES:
        fields["points" if name == "delete" else "points_selector"] = (
            {"filter": convert_qdrant_filter(body["filter"])}
            if "filter" in body
            else {"points": {"ids": [{"num": i} for i in body["points"]]}}
        )
    elif "filter" in body:
        fields["filter"] = convert_qdrant_filter(body["filter"])
    if "prefetch" in body:
        fields["prefetch"] = [convert_qdrant_body(name, part) for part in body["prefetch"]]
        fields["query"] = {"fusion": "RRF"}
    elif "query" in body:
        fields["query"] = {"nearest": convert_qdrant_vector(body["query"])}
    return fields


QDRANT_CALLS = {
    "upsert": ("Upsert", qdrant.UpsertPoints),
    "delete": ("Delete", qdrant.DeletePoints),
    "update_vectors": ("UpdateVectors", qdrant.UpdatePointVectors),
    "set_payload": ("SetPayload", qdrant.SetPayloadPoints),
    "overwrite_payload": ("OverwritePayload", qdrant.SetPayloadPoints),
    "delete_payload": ("DeletePayload", qdrant.DeletePayloadPoints),
    "retrieve": ("Get", qdrant.GetPoints),
    "scroll": ("Scroll", qdrant.ScrollPoints),
    "ordered_scroll": ("Scroll", qdrant.ScrollPoints),
    "count": ("Count", qdrant.CountPoints),
    "facet": ("Facet", qdrant.FacetCounts),
    "query": ("Query", qdrant.QueryPoints),
    "fusion": ("Query", qdrant.QueryPoints),
}


def build_qdrant_write(tenant: Json, writes: list[Json], collection: str) -> tuple[str, Message]:
    """Returns (method name, message)."""
    parts = [
        item
        for write in writes
        for part in build_batch_operations(tenant, write)
        for item in part.items()
    ]
    if len(parts) > 1:
        operations: list[Any] = [
            {
                name.replace("delete", "delete_points")
                if name == "delete"
                else name: convert_qdrant_body(name, body)
            }
            for name, body in parts
        ]
        return "UpdateBatch", qdrant.UpdateBatchPoints(
            collection_name=collection, operations=operations
        )
    method, message_type = QDRANT_CALLS[parts[0][0]]
    return method, message_type(collection_name=collection, **convert_qdrant_body(*parts[0]))


def build_qdrant_read(tenant: Json, read: Json, collection: str) -> tuple[str, Message]:
    """Returns (method name, message)."""
    method, message_type = QDRANT_CALLS[read["kind"]]
    body = build_http_read(tenant, read, collection)[2]
    return method, message_type(
        collection_name=collection, **convert_qdrant_body(read["kind"], body)
    )


def convert_qdrant_result(kind: str, response: Message) -> Json:
    """Returns the `result` of the HTTP API."""
    if kind == "count":
        return {"count": response.result.count}
    if kind == "facet":
        return {
            "hits": [
                {"value": hit.value.integer_value, "count": hit.count} for hit in response.hits
            ]
        }
    points = []
    for point in response.result:
        vectors = {
            name: {"indices": list(v.sparse.indices), "values": list(v.sparse.values)}
            if name == "s"
            else list(v.dense.data)
            for name, v in point.vectors.vectors.vectors.items()
        }
        fields: Json = {
            name: getattr(point, name) for name in ("score", "version") if hasattr(point, name)
        }
        payload = {key: value.integer_value for key, value in point.payload.items()}
        points.append({"id": point.id.num, "payload": payload, "vector": vectors, **fields})
    return {"points": points}


def convert_native_filter(source: Json) -> Json:
    """Converts an HTTP filter."""

    def convert_condition(condition: Json) -> Json:
        if "has_id" in condition:
            return {"has_id": {"ids": [{"number": i} for i in condition["has_id"]]}}
        if "match" in condition:
            return {
                "match_any": {
                    "key": condition["key"],
                    "values": [{"integer": condition["match"]["value"]}],
                }
            }
        if "range" in condition:
            return {"range": {"key": condition["key"], "lt": {"signed": condition["range"]["lt"]}}}
        return {"is_empty": condition["is_empty"]["key"]} if "is_empty" in condition else condition

    filters = [convert_condition(c) for c in source["must"]]
    return {
        "and": {"filters": filters + [{"not": convert_condition(c)} for c in source["must_not"]]}
    }


def convert_native_point(point: Json) -> Json:
    """Converts an HTTP point, which may lack a payload."""
    item: Json = {"id": {"number": point["id"]}}
    item["vectors"] = [build_native_vector(k, v) for k, v in point["vector"].items() if k != "s"]
    item["sparse_vectors"] = [{"field": k, **v} for k, v in point["vector"].items() if k == "s"]
    return item | ({"payload": json.dumps(point["payload"]).encode()} if "payload" in point else {})


def build_native_write(tenant: Json, write: Json) -> Json:
    """Returns the operation of a WriteRequest."""
    kind = write["kind"]
    if kind in ("activate", "deactivate"):
        return {"change_generation": {kind: "v2"}}
    if kind in ("delete_tenant", "delete_shard_key"):
        return {"delete_tenant": {"prevents_revival": kind == "delete_shard_key"}}
    if kind == "create_shard_key":
        return {"create_tenant": {}}
    if kind == "backfill":
        (point,) = build_http_write(tenant, [write], "")[2]["points"]
        entry = {"id": {"number": point["id"]}, "version": point["version"]}
        entry["vector"] = build_native_vector("v2", point["vector"]["v2"])
        entry |= (
            {"embedded_fields": json.dumps(point["embedded_fields"]).encode()}
            if write["has_embedded_fields"]
            else {}
        )
        return {"backfill": {"vectors": [entry]}}
    ((name, body),) = build_batch_operations(tenant, write)[-1].items()
    native_filter = convert_native_filter(build_filter(tenant, write.get("filter")))
    if name in ("upsert", "update_vectors"):
        fields: Json = {"items": list(map(convert_native_point, body["points"]))}
        fields |= {"condition": native_filter} if "update_filter" in body else {}
        fields |= {"delete_filter": native_filter} if kind == "replace" else {}
        fields |= {"mode": f"UPSERT_MODE_{write['mode'].upper()}"} if "mode" in write else {}
        if kind == "upsert_at_version":
            fields["mode"], fields["items"][0]["version"] = (
                "UPSERT_MODE_UPDATE_AT_VERSION",
                write["version"],
            )
        if name == "update_vectors":
            fields["removes_omitted_vectors"] = model.removes_omitted_vectors(write)
            return {name: fields | {"requires_existing_ids": True}}
        return {"conditional_upsert" if len(fields) > 1 else "upsert": fields}
    ids = {"ids": [{"number": i} for i in body.get("points", ())]}
    if name == "delete":
        return {"delete": ids} if "points" in body else {"delete_by_filter": native_filter}
    payload = json.dumps(body.get("payload")).encode()
    changes: Json = {
        "set_payload": {"set": {"payload": payload}},
        "overwrite_payload": {"overwrite": payload},
    }
    selection = (
        {"ids": ids, "requires_existing_ids": True}
        if "points" in body
        else {"filter": native_filter}
    )
    return {"edit_payload": selection | changes.get(name, {"delete_keys": {"keys": ["e"]}})}


def build_native_read(tenant: Json, read: Json) -> Json:
    """Returns the operation of a `ReadRequest`."""
    kind, body = read["kind"], build_http_read(tenant, read, "")[2]
    fields: Json = {"filter": convert_native_filter(body["filter"])} if "filter" in body else {}
    if kind in ("count", "facet"):
        return {kind: fields | {key: body[key] for key in ("key", "limit") if key in body}}
    fields["projection"] = {"payload": True, "vectors": True}
    if kind == "retrieve":
        return {"get": fields | {"ids": [{"number": i} for i in body["ids"]]}}
    if kind in ("scroll", "ordered_scroll"):
        return {
            kind: fields
            | {"limit": body["limit"]}
            | ({"order": {"key": "u"}} if kind != "scroll" else {})
        }
    return {"query": fields | build_native_query(body)}


def convert_native_result(kind: str, response: Message) -> Json:
    """Returns the `result` of the HTTP API."""

    def convert_item(item: Message) -> Json:
        vectors = {v.generation: list(memoryview(v.values).cast("f")) for v in item.vectors}
        vectors |= {
            v.field: {"indices": list(v.indices), "values": list(v.values)}
            for v in item.sparse_vectors
        }
        return {
            "id": item.id.number,
            "version": item.version,
            "payload": json.loads(item.payload),
            "vector": vectors,
        }

    if kind == "count":
        return {"count": response.count}
    if kind == "facet":
        return {
            "hits": [
                {"value": c.value.integer, "count": c.count} for c in response.value_counts.counts
            ]
        }
    if kind in ("query", "fusion"):
        return {
            "points": [convert_item(hit.item) | {"score": hit.score} for hit in response.query.hits]
        }
    items = (
        [entry.item for entry in response.ordered_items.items]
        if kind == "ordered_scroll"
        else response.page.items
    )
    return {"points": list(map(convert_item, items))}
