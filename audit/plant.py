"""Plants one violation at a time in a valid history: `python -m audit.plant OUTPUT_DIRECTORY`."""

import itertools
import sys
from collections.abc import Callable, Iterator
from pathlib import Path

from audit import aliases, hybrid, recall, shard_keys
from audit.check import check_history, load_history
from audit.feature import select_events
from audit.model import Json, Violation

RANGE_NAME = "t1w0"
# The name of a violation, a recorded event, and the event that replaces it.
Replacement = tuple[str, Json, Json]
Checker = Callable[[list[Json]], list[Violation]]


def iter_range_replacements(events: list[Json]) -> Iterator[Replacement]:
    """Yields violations in the key ranges and their backups."""
    reads = [e for e in events if e["type"] == "read" and e["range"] == RANGE_NAME]
    gets = [e for e in reads if e["kind"] == "retrieve" and e["result"] and "backup" not in e]
    gets = [e for e in gets if e["api"] != "qdrant"]
    last = next(e for e in reversed(gets) if "max_staleness_ms" not in e)
    yield "lost item", last, {**last, "result": last["result"][1:]}
    yield "stale linearizable read", last, {**last, "result": gets[0]["result"]}
    repeated = [{**point, "version": 1} for point in last["result"]]
    yield "repeated version", last, {**last, "result": repeated}
    token_read = next(e for e in reversed(gets) if "token_write_count" in e)
    stale_fields = {"result": gets[0]["result"], "max_staleness_ms": 10**9}
    yield "ignored token", token_read, {**token_read, **stale_fields}
    live_ids = {point["id"] for point in last["result"]}
    deleted = next(point for e in gets for point in e["result"] if point["id"] not in live_ids)
    yield "deleted item", last, {**last, "result": [*last["result"], deleted]}
    stamp = last["result"][0]["payload"]["stamp"]
    writes = (e for e in events if e["type"] == "write" and e["range"] == RANGE_NAME)
    write = next(e for e in writes if e["operation"]["stamp"] == stamp)
    yield "applied refusal", write, {**write, "outcome": "refused"}
    query = next(e for e in reads if e.get("using") == "v1" and e["result"]["points"])
    points = [{**point, "score": -point["score"]} for point in query["result"]["points"]]
    yield "other generation", query, {**query, "result": {"generation": "v1", "points": points}}
    count = next(e for e in events if e["type"] == "read" and e["range"] == "bulk0")
    yield "partial bulk delete", count, {**count, "result": {"count": 36000 - 32768}}
    backup = next(e for e in reads if "backup" in e)
    later_fields = {key: last[key] for key in ("start", "end", "result")}
    yield "backup at two instants", backup, {**backup, **later_fields}
    points = sorted((e for e in reads if e.get("source") == "point"), key=lambda e: e["end"])
    if points:
        yield "point with later writes", points[0], {**points[0], "result": points[-1]["result"]}
        yield (
            "point without earlier writes",
            points[-1],
            {**points[-1], "result": points[0]["result"]},
        )


def select_successes(events: list[Json], event_type: str) -> list[Json]:
    """Returns the successful requests of one type."""
    return [event for event in select_events(events, event_type) if event["status"] == 200]


def iter_alias_replacements(events: list[Json]) -> Iterator[Replacement]:
    """Yields violations of the alias's promises."""
    first, *_, last = select_successes(events, "alias_read")
    yield "stale alias", last, {**last, "hits": first["hits"]}
    yield "missing alias", first, {**first, "status": 404}
    yield "alias read without the session's write", first, {**first, "hits": first["hits"][:1]}
    contents = select_events(events, "alias_contents")
    yield "lost writes through the alias", contents[0], {**contents[0], "ids": []}
    late_id = select_successes(events, "alias_write")[-1]["id"]
    ids = [*contents[0]["ids"], late_id]
    yield "write to the alias's former collection", contents[0], {**contents[0], "ids": ids}


def iter_shard_key_replacements(events: list[Json]) -> Iterator[Replacement]:
    """Yields violations of a deleted shard key's promises."""
    changes, reads = select_events(events, "key_change"), select_successes(events, "key_read")
    first_item = next(read["hits"][0] for read in reads if read["hits"])
    yield (
        "item of a deleted key",
        reads[-1],
        {**reads[-1], "hits": [*reads[-1]["hits"], first_item]},
    )

    def count_changes(time: float, field: str) -> int:
        return sum(change[field] < time for change in changes)

    def is_between_changes(event: Json) -> bool:
        return count_changes(event["start"], "end") == count_changes(event["end"], "start")

    writes = select_events(events, "key_write")
    write = next(e for e in writes if e["status"] == 404 and is_between_changes(e))
    yield "write that recreates a deleted key", write, {**write, "status": 200}
    read = max(filter(is_between_changes, reads), key=lambda event: len(event["hits"]))
    yield "lost items of a recreated key", read, {**read, "hits": []}


def iter_hybrid_replacements(events: list[Json]) -> Iterator[Replacement]:
    """Yields wrong results of each kind of query, on one shard and on several."""
    queries = [e for e in select_successes(events, "hybrid_query") if e["end"] - e["start"] < 0.1]
    for tenant, kind in itertools.product(["whole", "split"], ["sparse", "rrf", "dbsf"]):
        query = next(e for e in reversed(queries) if (e["tenant"], e["kind"]) == (tenant, kind))
        hits = [[item_id, score * 1.01] for item_id, score in query["hits"]]
        yield f"{kind} scores of {tenant} off by 1%", query, {**query, "hits": hits}
    yield "missing fused hit", query, {**query, "hits": query["hits"][:-1]}


def iter_recall_replacements(events: list[Json]) -> Iterator[Replacement]:
    """Yields incomplete results, and a failure through the proxy."""
    query = select_successes(events, "recall_query")[0]
    yield "short result", query, {**query, "hits": query["hits"][1:]}
    yield "wrong exact result", query, {**query, "type": "exact_query", "hits": [[-1, 0]] * 10}
    yield "failed proxy query", query, {**query, "type": "proxy_query", "status": 503}


def iter_histories(events: list[Json]) -> Iterator[tuple[str, Checker, list[Json]]]:
    """Yields the name of each violation, the checker that must detect it, and its history."""
    ranges = [e for e in events if e.get("range") in {RANGE_NAME, "t1w1", "bulk0"}]
    groups: list[tuple[Checker, list[Json], Iterator[Replacement]]] = [
        (check_history, ranges, iter_range_replacements(events)),
        (aliases.check_events, events, iter_alias_replacements(events)),
        (shard_keys.check_events, events, iter_shard_key_replacements(events)),
        (hybrid.check_events, events, iter_hybrid_replacements(events)),
        (recall.check_events, events, iter_recall_replacements(events)),
    ]
    for checker, history, replacements in groups:
        for name, original, replacement in replacements:
            yield name, checker, [replacement if e is original else e for e in history]
    queries = select_successes(events, "recall_query")[: recall.WINDOW_QUERY_COUNT]
    history = [{**query, "hits": [[-1, 0], *query["hits"][1:]]} for query in queries]
    yield "recall of 0.9", recall.check_events, history


def report_planted_violations(directory: Path) -> int:
    """Prints the checks that detect each violation. Returns 1 if one is not detected."""
    events = load_history(directory)
    is_failure = bool(check_history(events))
    for name, checker, history in iter_histories(events):
        violations = checker(history)
        print(f"{name}: {sorted({check for check, _ in violations}) or 'NOT DETECTED'}")
        is_failure |= not violations
    return int(is_failure)


if __name__ == "__main__":
    sys.exit(report_planted_violations(Path(sys.argv[1])))
