"""Sequential model of a key range: the items of one tenant that one writer owns."""

import json
from dataclasses import dataclass, field
from typing import Any

Json = dict[str, Any]
# The name of a check, and the details of its failure.
Violation = tuple[str, str]
SMALL_ITEM_COUNT = 12
GROUP_COUNT = 3
COLLECTION_PATH = "/collections/audit"
ADMIN_PATH = "/raftvec" + COLLECTION_PATH
DELETED_TENANTS = ["t8", "t9"]


@dataclass
class Request:
    """A request in the form of the HTTP API."""

    method: str
    path: str
    body: Json | None
    headers: dict[str, str]
    timeout_s: float
    max_staleness_ms: int | None

    def split_path(self) -> tuple[str, str]:
        """Returns the collection's name, and the route, such as `PUT points`."""
        collection, suffix = self.path.removeprefix("/collections/").split("/", 1)
        return collection, f"{self.method} {suffix}"


@dataclass
class Response:
    """An HTTP response. `status` is 0 after a timeout or a connection error."""

    status: int
    body: Json = field(default_factory=dict)
    token: str = ""

    def get_error(self) -> str:
        """Returns the error code and message, or an empty string for a success."""
        return "" if self.status == 200 else json.dumps(self.body.get("status"))[:400]


@dataclass(frozen=True)
class KeyRange:
    """Items with one writer. A range with a `bulk_item_count` is observed through counts."""

    name: str
    tenant: str
    first_id: int
    is_on_one_shard: bool
    bulk_item_count: int = 0


def list_key_ranges() -> list[KeyRange]:
    """Returns two small ranges in each of eight tenants, two whole tenants, and two bulk ranges."""
    ranges = [
        KeyRange(f"t{tenant}w{writer}", f"t{tenant}", 100 * writer, tenant < 3)
        for tenant in range(8)
        for writer in range(2)
    ]
    # The only writer of a tenant also deletes it.
    ranges += [KeyRange(name, name, 0, is_on_one_shard=False) for name in DELETED_TENANTS]
    # 36,000 items exceed one step of a delete, and 3,000 exceed one step of an edit.
    ranges.append(KeyRange("bulk0", "t0", 1000, is_on_one_shard=True, bulk_item_count=36000))
    ranges.append(KeyRange("bulk7", "t7", 1000, is_on_one_shard=False, bulk_item_count=3000))
    return ranges


def apply_operation(state: Json, operation: Json) -> Json:
    """Returns the next state. A small range maps each id to [upsert stamp, edit stamp]."""
    kind, stamp = operation["kind"], operation["stamp"]
    if kind == "bulk_load":
        return {**state, "total": state.get("total", 0) + operation["count"]}
    if kind == "bulk_edit":
        return {"total": state["total"], f"edit{stamp}": state["total"]}
    if kind in {"bulk_delete", "tenant_deletion"}:
        return {}
    result = dict(state)
    if kind == "replacement":
        result = {k: v for k, v in state.items() if int(k) % GROUP_COUNT != operation["group"]}
    for key in map(str, operation["ids"]):
        if kind in {"upsert", "replacement"} or (kind == "insert" and key not in state):
            result[key] = [stamp, 0]
        elif kind in {"delete", "filtered_delete"}:
            result.pop(key, None)
        elif kind in {"edit", "filtered_edit"} and key in state:
            result[key] = [state[key][0], stamp]
    return result


def build_vectors(item_id: int, stamp: int) -> dict[str, list[int]]:
    """Returns vectors whose first component identifies the upsert and, by sign, the generation."""
    rest = [(item_id * factor + stamp) % 1009 for factor in (37, 211, 563)]
    return {"v1": [stamp, *rest], "v2": [-stamp, *rest]}


def build_filter(**fields: str | int) -> Json:
    """Returns a filter that requires each payload field to have the given value."""
    return {"must": [{"key": key, "match": {"value": value}} for key, value in fields.items()]}


def build_request(key_range: KeyRange, operation: Json) -> tuple[str, str, Json]:
    """Returns the method, the path and the body of an operation."""
    kind, stamp = operation["kind"], operation["stamp"]
    body: Json = {"shard_key": key_range.tenant}
    if kind == "tenant_deletion":
        return "DELETE", f"{ADMIN_PATH}/tenants/{key_range.tenant}", {}
    if kind == "replacement":
        steps = {"delete": "filtered_delete", "upsert": "upsert"}
        operations = [
            {name: build_request(key_range, {**operation, "kind": step})[2]}
            for name, step in steps.items()
        ]
        return "POST", COLLECTION_PATH + "/points/batch", {"operations": operations}
    if kind in {"upsert", "insert", "bulk_load"}:
        ids = operation.get("ids") or range(
            operation["first_id"], operation["first_id"] + operation["count"]
        )
        payload = {"range": key_range.name, "stamp": stamp, "edit": 0}
        body["points"] = [
            {
                "id": item_id,
                "vector": build_vectors(item_id, stamp),
                "payload": {**payload, "group": item_id % GROUP_COUNT},
            }
            for item_id in ids
        ]
        if kind == "insert":
            body["update_mode"] = "insert_only"
        return "PUT", COLLECTION_PATH + "/points", body
    if kind.startswith("bulk"):
        body["filter"] = build_filter(range=key_range.name)
    elif kind.startswith("filtered"):
        body["filter"] = build_filter(range=key_range.name, group=operation["group"])
    else:
        body["points"] = operation["ids"]
    if kind.endswith("delete"):
        return "POST", COLLECTION_PATH + "/points/delete", body
    return "POST", COLLECTION_PATH + "/points/payload", {**body, "payload": {"edit": stamp}}
