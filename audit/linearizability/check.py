"""Checks a history: `python -m audit.linearizability.check OUTPUT_DIRECTORY`.

A tenant that is always on one shard must be linearizable as a whole, including the statuses and
counts of its writes. Each key of any other tenant must be linearizable. A read with a token may
take effect up to max_staleness_ms before its start, and only after the session's last request.
"""

import itertools
import json
import math
import re
import sys
from collections import Counter, defaultdict
from collections.abc import Callable, Hashable
from multiprocessing import Pool
from pathlib import Path
from typing import Any

from audit import aliases
from audit.linearizability import model
from audit.linearizability.model import Item, State
from audit.model import Json

# The name of a check, and its evidence.
Finding = tuple[Any, ...]
Predicate = Callable[[Json], object]
Configurations = dict[tuple[Hashable, int], list[int]]

MAX_CONFIGURATION_COUNT = 60_000
FINAL_REFUSALS = {400, 404, 409}
UNEXPECTED_LOG_PATTERN = "panicked|diverg|differs from|contradict|cannot do what its plan"


class SearchLimitError(Exception):
    """The search has over MAX_CONFIGURATION_COUNT configurations, so it decides nothing."""


def is_refusal(status: int) -> bool:
    """Returns whether `status` promises that the attempt never applies."""
    return status == 503 or (400 <= status < 500 and status != 408)


def is_deletion(op: Json) -> object:
    """Returns whether the write `op` makes its tenant refuse requests until it is created again."""
    return op["kind"] in ("delete_shard_key", "delete_collection") or op.get("is_explicit")


def is_creation(op: Json) -> object:
    """Returns whether the write `op` creates its tenant."""
    return op["kind"] in ("create_shard_key", "create_collection")


def is_retry_after_recreation(write: Json, attempt: Json, writes: list[Json]) -> bool:
    """Returns whether the 409 of `attempt` can follow a deletion and a creation after `write`."""
    if attempt["status"] != 409 or "deleted and created again" not in attempt["error"]:
        return False
    candidates = [op for op in writes if op["status"] in (200, None)]
    return any(
        max(write["start"], deletion["start"]) < min(deletion["end"], creation["end"])
        and max(deletion["start"], creation["start"]) < attempt["end"]
        for deletion in filter(is_deletion, candidates)
        for creation in filter(is_creation, candidates)
    )


def check_retries(tenant: Json, writes: list[Json], violations: list[Finding]) -> None:
    """An acknowledged write has no finally refused attempt, unless its tenant was created again."""
    for write in writes if tenant["name"] else ():
        refused = [a for a in write["attempts"] if a["status"] in FINAL_REFUSALS]
        if (
            write["status"] == 200
            and not write.get("batch_index")
            and not all(is_retry_after_recreation(write, attempt, writes) for attempt in refused)
        ):
            violations.append(("attempts_are_acknowledged_and_refused", write))


def resolve_write(write: Json, violations: list[Finding]) -> Json | None:
    """Returns `write` with its interval and status from all attempts, or None if none can apply."""
    attempts = sorted(write["attempts"], key=lambda attempt: attempt["end"])
    acknowledged = [a for a in attempts if a["status"] == 200]
    unknown = [a for a in attempts if a["status"] != 200 and not is_refusal(a["status"])]
    refused = [a for a in attempts if a["status"] in FINAL_REFUSALS]
    if len({a["count"] for a in acknowledged if a["count"] is not None}) > 1:
        violations.append(("retry_has_another_count", write))
    if acknowledged:
        first = acknowledged[0]
        start = min(a["start"] for a in acknowledged + unknown)
        return write | {"start": start, "end": first["end"], "status": 200, "count": first["count"]}
    if unknown:
        start = min(a["start"] for a in unknown)
        return write | {"start": start, "end": write.get("deadline", math.inf), "status": None}
    if len(attempts) == 1 and refused and not write.get("batch_index"):
        return write | {name: refused[0][name] for name in ("start", "end", "status", "count")}
    return None


def find_nonlinearizable_operation(
    operations: list[Json],
    initial_state: Hashable,
    list_next_states: Callable[[Json, Any], list[Any]],
    is_read_valid: Callable[[Json, Any], bool],
) -> tuple[Json, list[Hashable], list[Json]] | None:
    """Returns None, or the first operation that no order explains, with states and pending writes.

    A configuration is (state, linearized pending writes), with its maximal sets of linearized
    pending reads. Sets are bit masks. A write is linearized only when an operation's end needs it.
    """
    events = [(op["start"], 0, index) for index, op in enumerate(operations)]
    events += [(op["end"], 1, index) for index, op in enumerate(operations) if op["end"] < math.inf]
    configurations: Configurations = {(initial_state, 0): [0]}
    pending_writes: list[int] = []
    pending_reads: list[int] = []
    ended = 0
    read_cache: dict[int, dict[Hashable, bool]] = defaultdict(dict)
    write_cache: dict[int, dict[Hashable, list[Hashable]]] = defaultdict(dict)

    def is_enabled(index: int, done: int) -> bool:
        predecessor = operations[index].get("predecessor")
        return predecessor is None or done >> predecessor & 1

    def add_valid_reads(state: Hashable, writes: int, reads: int) -> int:
        for index in pending_reads:
            if not reads >> index & 1 and is_enabled(index, ended | writes | reads):
                cache = read_cache[index]
                if state not in cache:
                    cache[state] = is_read_valid(operations[index], state)
                reads |= cache[state] << index
        return reads

    def insert_configuration(table: Configurations, key: tuple[Hashable, int], reads: int) -> bool:
        known = table.setdefault(key, [])
        if any(other | reads == other for other in known):
            return False
        known[:] = [other for other in known if other | reads != reads] + [reads]
        return True

    for _, is_end, index in sorted(events):
        operation, bit = operations[index], 1 << index
        pending = pending_writes if operation["type"] == "write" else pending_reads
        if not is_end:
            pending.append(index)
            pending.sort()
            continue
        stack = [(*key, reads) for key, masks in configurations.items() for reads in masks]
        visited: Configurations = {}
        results: Configurations = {}
        while stack:
            state, writes, reads = stack.pop()
            reads = add_valid_reads(state, writes, reads)
            if not insert_configuration(visited, (state, writes), reads):
                continue
            if len(visited) > MAX_CONFIGURATION_COUNT:
                raise SearchLimitError
            is_linearized = (writes | reads) & bit
            if is_linearized or operation["status"] is None:
                insert_configuration(results, (state, writes & ~bit), reads & ~bit)
            for other in [] if is_linearized else pending_writes:
                if not writes >> other & 1 and is_enabled(other, ended | writes):
                    cache = write_cache[other]
                    if state not in cache:
                        cache[state] = list_next_states(operations[other], state)
                    stack += [(new, writes | 1 << other, reads) for new in cache[state]]
        if not results:
            states = list({state for state, _ in visited})[:8]
            return operation, states, [operations[other] for other in pending_writes]
        configurations, ended = results, ended | bit
        pending.remove(index)
    return None


def link_operations(operations: list[Json]) -> list[Json]:
    """Returns copies in which token reads and later parts of batches name their predecessors."""
    linked = [dict(op) for op in sorted(operations, key=lambda op: (op["start"], op["number"]))]
    session_indexes: dict[str, list[int]] = defaultdict(list)
    batch_indexes: dict[int, int] = {}
    for index, op in enumerate(linked):
        if op["type"] == "write" and op["status"] == 200 and "batch" in op:
            op["predecessor"] = batch_indexes.get(op["batch"])
            batch_indexes[op["batch"]] = index
        if op.get("staleness_s") is not None:
            start = max(op["start"] - op["staleness_s"], op.get("process_start", 0))
            earlier = [
                i for i in session_indexes[op["session"]][-3:] if linked[i]["end"] < op["start"]
            ]
            if earlier:
                op["predecessor"], start = earlier[-1], max(start, linked[earlier[-1]]["start"])
            op["sent"], op["start"] = op["start"], start
        if op["status"] == 200 and op.get("session"):
            session_indexes[op["session"]].append(index)
    return linked


def check_whole_tenant(tenant: Json, operations: list[Json]) -> Finding | None:
    """Returns a counterexample unless a tenant with one shard is linearizable as a whole."""
    multiplicities = tenant["multiplicities"]

    def list_next_states(write: Json, state: State) -> list[Any]:
        return [
            new_state
            for new_state, status, count in model.list_write_results(write, state, multiplicities)
            if (write["status"] is None and new_state != state)
            or (
                write["status"] == status
                and (None in (count, write["count"]) or count == write["count"])
            )
        ]

    initial_state = (True, not tenant["name"], model.NO_ITEMS)

    def is_read_valid(read: Json, state: State) -> bool:
        return model.is_read_valid(read, state, multiplicities)

    return find_nonlinearizable_operation(
        link_operations(operations), initial_state, list_next_states, is_read_valid
    )


def check_key(key: int, operations: list[Json]) -> Finding | None:
    """Returns a counterexample unless `key` is linearizable."""

    def concerns_key(op: Json) -> bool:
        is_listed = op["kind"] == "replace" or key in op.get("keys", [key])
        if op["type"] == "read":
            return is_listed and "items" in op and (key in op["items"] or not op.get("is_partial"))
        return is_listed and op["status"] in (200, None) and op["kind"] not in model.STATE_WRITES

    def list_next_states(write: Json, item: Item | None) -> list[Any]:
        if item is None and model.requires_existing_keys(write):
            return []
        items = [new_item for new_item, _ in model.list_item_results(write, key, item)]
        return [new_item for new_item in items if write["status"] == 200 or new_item != item]

    selected = [op for op in operations if concerns_key(op)]

    def is_read_valid(read: Json, item: Item | None) -> bool:
        return model.is_key_read_valid(read, key, item)

    return find_nonlinearizable_operation(
        link_operations(selected), None, list_next_states, is_read_valid
    )


def check_versions(tenant: Json, reads: list[Json], violations: list[Finding]) -> None:
    """A version has one content, and no linearizable read returns a lower one than before."""
    contents: dict[tuple[int, int], Item] = {}
    by_key = defaultdict(list)
    for read in reads:
        for key, version in read.get("versions", {}).items():
            fields = model.get_versioned_fields(read["items"][key])
            if contents.setdefault((key, version), fields) != fields:
                violations.append(("version_repeats", key, contents[key, version], read))
            by_key[key].append((read["end"], 1, version, read))
            if read.get("staleness_s") is None:
                by_key[key].append((read["start"], 0, version, read))
    # A recreated collection's versions start at the wall clock, which may have stepped back.
    for key, events in by_key.items() if tenant["name"] else ():
        highest_version = 0
        for _, is_end, version, read in sorted(events, key=lambda event: event[:2]):
            if is_end:
                highest_version = max(highest_version, version)
            elif version < highest_version:
                violations.append(("version_falls", key, highest_version, read))


def check_settings(operations: list[Json], violations: list[Finding]) -> None:
    """All shards of a split tenant have an acknowledged change that no opposite one overlaps."""
    writes = [op for op in operations if op["type"] == "write" and op["status"] in (200, None)]

    def is_activation(op: Json) -> object:
        return op["kind"] in ("activate", "create_collection")

    def is_deactivation(op: Json) -> object:
        return op["kind"] in ("deactivate", "deactivate_all")

    def ends_activation(op: Json) -> object:
        return is_deactivation(op) or (is_deletion(op) and op["kind"] != "delete_collection")

    def is_item_request(op: Json) -> object:
        return (
            op["kind"] not in model.STATE_WRITES | model.TENANT_WRITES
            and op.get("staleness_s") is None
        )

    def get_error(op: Json) -> str:
        return str(
            op["attempts"][0].get("error", "") if op["type"] == "write" else op.get("error", "")
        )

    def omits_v2(op: Json) -> object:
        return op["kind"] in ("upsert", "replace") and not (
            op["has_v2"] or "mode" in op or op.get("filter")
        )

    rules: list[tuple[Predicate, Predicate, Predicate]] = [
        (is_deletion, is_creation, lambda op: is_item_request(op) and op["status"] == 200),
        (
            is_creation,
            is_deletion,
            lambda op: (
                is_item_request(op) and op["status"] == 404 and "has been deleted" in get_error(op)
            ),
        ),
        (is_activation, ends_activation, lambda op: op["status"] == 200 and omits_v2(op)),
        (
            is_activation,
            ends_activation,
            lambda op: op["type"] == "read" and op["status"] == 409 and op["staleness_s"] is None,
        ),
        (
            is_deactivation,
            is_activation,
            lambda op: op["status"] == 400 and "active generation" in get_error(op),
        ),
    ]
    for is_change, is_opposite, is_forbidden in rules:
        opposites = list(filter(is_opposite, writes))
        for change in [write for write in writes if is_change(write) and write["status"] == 200]:
            end = min(
                (op["start"] for op in opposites if op["end"] > change["start"]), default=math.inf
            )
            forbidden = [
                op
                for op in operations
                if change["end"] < op["start"] and op["end"] < end and is_forbidden(op)
            ]
            violations += [("tenant_change_is_incomplete", change, op) for op in forbidden[:1]]


def ignore_overlapping_deletion_results(operations: list[Json]) -> None:
    """Concurrent deletions of a collection can all report that it existed."""
    deletions = [op for op in operations if op["kind"] == "delete_collection"]
    for first, second in itertools.permutations(deletions, 2):
        if first["start"] < second["end"] and second["start"] < first["end"]:
            first["count"] = None


def check_tenant(tenant: Json, events: list[Json]) -> tuple[list[Finding], int]:
    """Returns the violations, and the number of searches that reached the limit."""
    single_events = [event for event in events if not event.get("is_repetition")]
    violations, undecided_count = check_requests(tenant, single_events)
    if violations and check_requests(tenant, events) == ([], 0):
        return [("change_for_all_tenants_applies_twice", violations)], undecided_count
    return violations, undecided_count


def check_requests(tenant: Json, events: list[Json]) -> tuple[list[Finding], int]:
    """Runs all checks of one tenant, with the result of `check_tenant`."""
    violations: list[Finding] = []
    undecided_count = 0
    reads = [event for event in events if event["type"] == "read"]
    resolved = [resolve_write(e, violations) for e in events if e["type"] == "write"]
    writes = [write for write in resolved if write]
    operations = reads + writes
    check_retries(tenant, writes, violations)
    ignore_overlapping_deletion_results(operations)
    check_versions(tenant, reads, violations)
    if tenant["is_split"]:
        check_settings(operations, violations)
    for key in range(model.KEY_COUNT) if tenant["is_split"] else [None]:
        try:
            result = (
                check_whole_tenant(tenant, operations)
                if key is None
                else check_key(key, operations)
            )
        except SearchLimitError:
            result, undecided_count = None, undecided_count + 1
        if result:
            violations.append(("not_linearizable", key, *result))
    return violations, undecided_count


def load_history(directory: Path) -> tuple[list[tuple[Json, list[Json]]], list[Json]]:
    """Returns each tenant's description and requests, and all other events."""
    tenants, requests, other_events = {}, defaultdict(list), []
    start_times: dict[str, list[float]] = defaultdict(list)
    for line in (directory / "history.jsonl").open():
        event = json.loads(line)
        if event["type"] == "tenant":
            tenants[event["tenant"]] = event
        elif event["type"] in ("read", "write"):
            if "items" in event:
                event["items"] = {int(key): tuple(item) for key, item in event["items"].items()}
                event["versions"] = {
                    int(key): version for key, version in event["versions"].items()
                }
            if event.get("is_local"):
                # A replica answers only after applying what was committed before its start.
                times = start_times["n" + event["host"].rsplit(".", 1)[1]]
                event["process_start"] = max(time for time in times if time < event["start"])
            requests[event["tenant"]].append(event)
        else:
            if event.get("action") == "start":
                start_times[event["node"]].append(event["end"])
            other_events.append(event)
    return [(tenant, requests[name]) for name, tenant in tenants.items()], other_events


def report_history(directory: Path) -> int:
    """Prints the counts and the violations, and return the exit status."""
    tenants, other_events = load_history(directory)
    with Pool(4) as pool:
        results = pool.starmap(check_tenant, tenants, chunksize=1)
    counts = Counter(tenants=len(tenants), undecided_searches=sum(count for _, count in results))
    for _, events in tenants:
        for event in events:
            if event["type"] == "read":
                counts["reads"] += 1
                counts["token_reads"] += event.get("staleness_s") is not None
            elif event.get("batch_index", 0) > 1 or event["kind"] == "deactivate_all":
                continue
            else:
                statuses = {attempt["status"] for attempt in event["attempts"]}
                outcome = (
                    "acknowledged"
                    if 200 in statuses
                    else "refused"
                    if all(map(is_refusal, statuses))
                    else "unknown"
                )
                counts[f"{outcome}_writes"] += 1
                counts["write_attempts"] += len(event["attempts"])
            counts[f"api_{event['api']}"] += 1
    for event in other_events:
        counts[f"{event['type']}_{event.get('name', '')}"] += 1
    violations = [
        (t, *v) for (t, _), (found, _) in zip(tenants, results, strict=False) for v in found
    ]
    violations += [
        (None, e.get("name") or e["check"], e) for e in other_events if e["type"] == "violation"
    ]
    violations += [(None, *violation) for violation in aliases.check_events(other_events)]
    for path in directory.glob("*.log"):
        lines = path.read_text(errors="replace").splitlines()
        violations += [
            (None, "log_message", line) for line in lines if re.search(UNEXPECTED_LOG_PATTERN, line)
        ]
    print(json.dumps(dict(sorted(counts.items()))))
    with (directory / "violations.jsonl").open("w") as file:
        file.writelines(json.dumps(violation) + "\n" for violation in violations)
    print("violations:", dict(Counter(violation[1] for violation in violations)))
    return int(bool(violations))


if __name__ == "__main__":
    sys.exit(report_history(Path(sys.argv[1])))
