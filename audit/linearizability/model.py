"""The sequential specification of one tenant.

A tenant has KEY_COUNT logical keys. Key k stands for multiplicities[k] ids, which every write
treats alike, so a large multiplicity makes a delete or an edit apply in steps.
An item is (u, c, e, v1, v2, s): three payload fields, two dense vectors and a sparse vector.
Each field but the class `c` has the number of the write that set it.
A state is (exists, is_v2_active, items).
"""

from collections import Counter
from typing import Any

from audit.model import Json

Item = tuple[Any, ...]
State = tuple[bool, bool, tuple[Item | None, ...]]
# The kind of a filter and its operand.
Condition = list[Any] | None
ItemResults = list[tuple[Item | None, bool]]

KEY_COUNT = 5
U, C, E, V1, V2, S = range(6)
PAYLOAD_FIELDS = {"u": U, "c": C, "e": E}
NO_ITEMS = (None,) * KEY_COUNT
TENANT_WRITES = {"delete_tenant", "delete_shard_key", "delete_collection"}
STATE_WRITES = {"create_shard_key", "create_collection", "activate", "deactivate", "deactivate_all"}


def matches_filter(condition: Condition, key: int, item: Item | None) -> bool:
    """Returns whether `item` exists and satisfies `condition`."""
    if item is None:
        return False
    if condition is None:
        return True
    kind, value = condition
    if kind == "class":
        return bool(item[C] == value)
    if kind == "not_class":
        return bool(item[C] != value)
    if kind == "upsert_before":
        return bool(item[U] < value)
    if kind == "is_edited":
        return bool((item[E] is not None) == value)
    if kind == "has_v2":
        return bool((item[V2] is not None) == value)
    return key in value


def get_versioned_fields(item: Item) -> Item:
    """Returns the fields whose change gives `item` a new version."""
    return (*item[:V2], item[S])


def list_item_results(write: Json, key: int, item: Item | None) -> ItemResults:
    """Returns the possible (item, is_affected) after `write`."""
    kind, number = write["kind"], write["number"]
    unchanged: ItemResults = [(item, False)]
    is_listed, is_match = (
        key in write.get("keys", ()),
        matches_filter(write.get("filter"), key, item),
    )
    if kind in ("upsert", "replace", "upsert_at_version"):
        if not is_listed:
            return [(None, True)] if kind == "replace" and is_match else unchanged
        v2, sparse = (number if write[name] else None for name in ("has_v2", "has_sparse"))
        stored: ItemResults = [((number, write["class"], None, number, v2, sparse), True)]
        if kind == "upsert_at_version":
            if item is None or get_versioned_fields(item) != get_versioned_fields(write["seen"]):
                return unchanged
            # Deleting the field `e` gives a new version to content that the item had before.
            return stored + unchanged if item[E] is None else stored
        if kind == "replace":
            return stored
        if item is None:
            return unchanged if write.get("mode") == "update_only" else stored
        return stored if is_match and write.get("mode") != "insert_only" else unchanged
    if kind in TENANT_WRITES:
        return [(None, item is not None)]
    if item is None or not is_match or kind in STATE_WRITES or ("keys" in write and not is_listed):
        return unchanged
    u, c, e, v1, v2, sparse = item
    if kind == "delete":
        return [(None, True)]
    if kind == "backfill":
        seen = write["seen"]
        if v2 not in (None, seen[V1]):
            return unchanged
        attached: ItemResults = [((u, c, e, v1, seen[V1], sparse), True)]
        if write["has_embedded_fields"] and u == seen[U]:
            return attached
        if get_versioned_fields(item) != get_versioned_fields(seen):
            return unchanged
        return attached + unchanged if e is None else attached
    changed_items = {
        "set_payload": (u, write.get("class", c), number, v1, v2, sparse),
        "overwrite_payload": (number, write.get("class"), None, v1, v2, sparse),
        "delete_payload": (u, c, None, v1, v2, sparse),
        "update_dense": (u, c, e, number, number if write.get("has_v2") else None, sparse),
        "update_sparse": (u, c, e, v1, v2, number),
    }
    return [(changed_items[kind], True)]


def requires_existing_keys(write: Json) -> bool:
    """Returns whether `write` gets 404 if one of its keys is absent."""
    kinds = ("set_payload", "overwrite_payload", "delete_payload", "update_dense", "update_sparse")
    return write["kind"] in kinds and "keys" in write


def removes_omitted_vectors(write: Json) -> bool:
    """Returns whether `write` replaces v1 and omits v2, whose removal its request must allow."""
    return write["kind"] == "update_dense" and not write.get("has_v2")


def list_write_results(
    write: Json, state: State, multiplicities: list[int]
) -> list[tuple[State, int, int | None]]:
    """Returns the possible (state, status, affected_count) of `write` on a one-shard tenant."""
    exists, is_active, items = state
    kind = write["kind"]
    if kind == "create_shard_key":
        # A tenant that is created again has the default activations, which omit v2.
        return [((True, exists and is_active, items), 200, None)]
    if kind == "create_collection":
        # Concurrent equal creations all succeed.
        return (
            [(state, 409, None), (state, 200, None)]
            if exists
            else [((True, True, NO_ITEMS), 200, None)]
        )
    if kind == "delete_collection":
        return [((False, True, NO_ITEMS), 200, int(exists))]
    if kind == "deactivate_all":
        return [((exists, False, items), 200, None)]
    if not exists:
        return [(state, 404, None)]
    if kind == "activate" and any(item and item[V2] is None for item in items):
        return [(state, 409, None)]
    if kind in ("activate", "deactivate"):
        return [((True, kind == "activate", items), 200, None)]
    if requires_existing_keys(write) and any(items[key] is None for key in write["keys"]):
        return [(state, 404, None)]
    results: list[tuple[tuple[Item | None, ...], int]] = [((), 0)]
    for key, item in enumerate(items):
        results = [
            ((*earlier_items, new_item), count + multiplicities[key] * is_affected)
            for earlier_items, count in results
            for new_item, is_affected in list_item_results(write, key, item)
        ]
    refusals = []
    if is_active and write.get("has_v2") is False:
        refusals = [(state, 400, None)]
        if kind == "replace" or any(count for _, count in results):
            results = [result for result in results if kind != "replace" and result[1] == 0]
    exists = kind != "delete_shard_key" and not write.get("is_explicit")
    return refusals + [((exists, is_active, new_items), 200, count) for new_items, count in results]


def is_key_read_valid(read: Json, key: int, item: Item | None) -> bool:
    """Returns whether `read` agrees with one key's state."""
    if "keys" in read and key not in read["keys"]:
        return True
    if read.get("using") == V2 and item is not None and item[V2] is None:
        return False
    is_match = matches_filter(read.get("filter"), key, item)
    if item and is_match and "using" in read:
        is_match = item[read["using"]] is not None
    returned = read["items"].get(key)
    if returned is None:
        return not is_match or read.get("is_partial", False)
    return is_match and returned == item


def is_read_valid(read: Json, state: State, multiplicities: list[int]) -> bool:
    """Returns whether `read` agrees with the state of a tenant with one shard."""
    exists, is_active, items = state
    if read["kind"] == "list_tenants":
        total = sum(count for item, count in zip(items, multiplicities, strict=False) if item)
        return bool(read["count"] == total)
    if read["kind"] == "exists":
        return bool(read.get("exists") == exists)
    if read["status"] == 404 or not exists:
        return read["status"] == 404 and not exists
    if read["status"] == 409:
        return any(item and item[V2] is None for item in items)
    matches = [
        (item, multiplicities[key])
        for key, item in enumerate(items)
        if item and matches_filter(read.get("filter"), key, item)
    ]
    match_count = sum(count for _, count in matches)
    if read["kind"] == "count":
        return bool(read["count"] == match_count)
    if read["kind"] == "describe":
        missing_count = sum(count for item, count in matches if item[V2] is None)
        return bool(read["description"] == [match_count, missing_count, is_active])
    if read["kind"] == "facet":
        counts: Counter[int] = Counter()
        for item, count in matches:
            if (value := item[PAYLOAD_FIELDS[read["field"]]]) is not None:
                counts[value] += count
        return bool(sorted(map(list, counts.items())) == read["counts"])
    if read.get("is_partial") and read["hit_count"] != min(read["limit"], match_count):
        return False
    return all(is_key_read_valid(read, key, item) for key, item in enumerate(items))
