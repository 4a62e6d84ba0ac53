"""Checks a recorded history: `python -m audit.check OUTPUT_DIRECTORY`."""

import bisect
import itertools
import json
import math
import sys
from collections import Counter, defaultdict
from pathlib import Path

from audit import aliases, hybrid, recall, shard_keys
from audit.cluster import PROXY_HOST
from audit.model import (
    SMALL_ITEM_COUNT,
    Json,
    KeyRange,
    Violation,
    apply_operation,
    build_vectors,
    list_key_ranges,
)

BUG_STATUSES = {400, 404, 409, 500, 501}


class RangeChecker:
    """Checks the reads of one key range. State `i` is the result of its first `i` writes."""

    def __init__(self, key_range: KeyRange, writes: list[Json]) -> None:
        """Computes the states. Refused writes are in none, and only the last can be unknown."""
        self.key_range = key_range
        applied = [write for write in writes if write["outcome"] != "refused"]
        self.starts = [write["start"] for write in applied]
        self.ends = [w["end"] if w["outcome"] == "acknowledged" else math.inf for w in applied]
        self.states: list[Json] = [{}]
        for write in applied:
            self.states.append(apply_operation(self.states[-1], write["operation"]))
        # For each key, the end times of reads and the greatest state index observed until then.
        self.observed: dict[str, list[tuple[float, int]]] = defaultdict(lambda: [(0, 0)])
        self.session_indexes: dict[tuple[int, str], int] = defaultdict(int)
        self.versions: dict[str, set[tuple[int, int]]] = defaultdict(set)
        self.violations: list[Violation] = []
        self.backup_intervals: dict[int, list[tuple[float, float]]] = defaultdict(list)

    def add_violation(self, check: str, read: Json, detail: str) -> None:
        """Records a violation by `read`."""
        fields = {key: value for key, value in read.items() if key != "result"}
        self.violations.append((check, f"{detail}: {fields}"))

    def extract_values(self, read: Json) -> Json:
        """Returns the observed value of each key, and checks vectors, scores and duplicates."""
        result = read["result"]
        if read["kind"] == "count":
            return {read["key"]: result["count"] or None}
        first_id = self.key_range.first_id
        values: Json = dict.fromkeys(map(str, range(first_id, first_id + SMALL_ITEM_COUNT)))
        for point in result if read["kind"] == "retrieve" else result["points"]:
            key, payload = str(point["id"]), point["payload"]
            if values.get(key, True) or payload["range"] != self.key_range.name:
                self.add_violation("duplicate_or_foreign_item", read, str(point))
                continue
            values[key] = [payload["stamp"], payload["edit"]]
            if "version" in point:
                self.versions[key].add((max(values[key]), point["version"]))
            vectors = build_vectors(point["id"], payload["stamp"])
            if point["vector"] != vectors:
                self.add_violation("wrong_vector", read, str(point))
            if (using := read.get("using")) and (
                result["generation"] != using or point["score"] != vectors[using][0]
            ):
                self.add_violation("wrong_generation", read, str(point))
        return values

    def get_lower_bound(self, read: Json, key: str) -> int:
        """Returns the index of the oldest state of `key` that `read` may return."""
        if "max_staleness_ms" in read:
            oldest_time = read["start"] - read["max_staleness_ms"] / 1000
            return max(
                bisect.bisect_left(self.ends, oldest_time),
                int(read.get("token_write_count", 0)),
                self.session_indexes[read["session"], key],
            )
        observed = self.observed[key]
        earlier_index = observed[bisect.bisect_left(observed, (read["start"], 0)) - 1][1]
        return max(bisect.bisect_left(self.ends, read["start"]), earlier_index)

    def check_read(self, read: Json) -> None:
        """Checks that each key has an allowed state, and on one shard that all have the same."""
        upper_bound = bisect.bisect_right(self.starts, read["end"])
        common_indexes = set(range(upper_bound + 1))
        for key, value in self.extract_values(read).items():
            allowed = range(self.get_lower_bound(read, key), upper_bound + 1)
            indexes = [index for index in allowed if self.states[index].get(key) == value]
            if read["kind"] == "count" and not self.key_range.is_on_one_shard:
                # Each shard of a split tenant may contribute another state to a count.
                counts = [self.states[index].get(key, 0) for index in allowed]
                if min(counts) <= (value or 0) <= max(counts):
                    continue
                indexes = []
            if not indexes:
                expected = [self.states[index].get(key) for index in allowed][:6]
                detail = f"key {key} is {value}, expected one of {expected} ({allowed})"
                self.add_violation("wrong_value", read, detail)
                continue
            common_indexes.intersection_update(indexes)
            self.record_observation(read, key, indexes)
        if self.key_range.is_on_one_shard and not common_indexes:
            self.add_violation("not_atomic", read, "the keys match no single state")

    def check_versions(self) -> None:
        """Checks that each write of a key has one version, which exceeds the earlier ones."""
        for key, pairs in self.versions.items():
            for earlier, later in itertools.pairwise(sorted(pairs)):
                if earlier[0] == later[0] or earlier[1] >= later[1]:
                    detail = f"{self.key_range.name} {key}: (stamp, version) {earlier}, {later}"
                    self.violations.append(("wrong_version", detail))

    def record_observation(self, read: Json, key: str, indexes: list[int]) -> None:
        """Raises the lower bounds of later reads, given the states that match `key`."""
        first, last = indexes[0], indexes[-1]
        self.observed[key].append((read["end"], max(first, self.observed[key][-1][1])))
        if read.get("is_in_session"):
            self.session_indexes[read["session"], key] = first
        if "backup" in read:
            earliest = self.starts[first - 1] if first else 0
            latest = self.ends[last] if last < len(self.ends) else math.inf
            self.backup_intervals[read["backup"]].append((earliest, latest))


def check_event(event: Json) -> str | None:  # noqa: PLR0911
    """Returns the name of the check that `event` fails by itself, if any."""
    if event["type"] == "violation":
        return str(event["check"])
    if event["type"] == "recovery" and not event["succeeded"]:
        return "no_recovery"
    if event["type"] == "purge" and event["files"]:
        return "purged_text_on_disk"
    if event["type"] == "restore" and not event["is_complete"] and not event["has_faults"]:
        return "restore_failed"
    if event["type"] == "failed_read":
        is_failure = (
            not event["has_faults"] if "backup" in event else event["status"] in BUG_STATUSES
        )
        return "read_failed" if is_failure else None
    if event["type"] == "retry":
        if event["attempts"][0][2] in BUG_STATUSES:
            return "retry_failed"
        if event.get("affected_count", event["expected_count"]) != event["expected_count"]:
            return "retry_has_another_answer"
    return None


def check_history(events: list[Json]) -> list[Violation]:
    """Returns all violations in `events`."""
    violations = [(check, str(event)) for event in events if (check := check_event(event))]
    for module in (aliases, hybrid, recall, shard_keys):
        violations += module.check_events(events)
    intervals: dict[int, list[tuple[float, float]]] = defaultdict(list)
    for key_range in list_key_ranges():
        own = [event for event in events if event.get("range") == key_range.name]
        checker = RangeChecker(key_range, [event for event in own if event["type"] == "write"])
        for read in sorted((e for e in own if e["type"] == "read"), key=lambda e: e["end"]):
            checker.check_read(read)
        checker.check_versions()
        violations += checker.violations
        for backup, range_intervals in checker.backup_intervals.items():
            intervals[backup] += range_intervals
    for backup, pairs in intervals.items():
        gap_s = max(pair[0] for pair in pairs) - min(pair[1] for pair in pairs)
        if gap_s > 0:
            violations.append(("backup_is_not_one_instant", f"backup {backup}, by {gap_s} s"))
    return violations


def load_history(directory: Path) -> list[Json]:
    """Returns the complete lines of the history in `directory`."""
    lines = (directory / "history.jsonl").read_text().split("\n")[:-1]
    return [json.loads(line) for line in lines]


def get_count_label(event: Json) -> str:
    """Returns the label under which the summary counts `event`."""
    label = str(event["type"])
    if "backup" in event:
        return f"{label}:restored_{event['source']}"
    if label == "read":
        return f"read:{event['api']}{':proxy' if event['host'] == PROXY_HOST else ''}"
    if label == "admin":
        is_move = event["path"].endswith("move-tenant") and event["status"] == 200
        return "move" if is_move else label
    if label == "write" and event["outcome"] == "acknowledged":
        kind = event["operation"]["kind"]
        return f"write:{kind if kind in {'bulk_edit', 'bulk_delete'} else event['api']}"
    detail = next(
        (event[k] for k in ("outcome", "name", "is_complete", "status") if k in event), None
    )
    return label if detail is None else f"{label}:{detail}"


def report_history(directory: Path) -> int:
    """Prints the counts and the first violations of each check. Returns the exit status."""
    events = load_history(directory)
    print(json.dumps(Counter(map(get_count_label, events)), sort_keys=True))
    counts: Counter[str] = Counter()
    for check, detail in check_history(events):
        counts[check] += 1
        if counts[check] <= 3:
            print(check, detail[:800])
    print("violations:", dict(counts))
    return int(bool(counts))


if __name__ == "__main__":
    sys.exit(report_history(Path(sys.argv[1])))
