"""Shows that the checker rejects planted errors: `python -m audit.linearizability.plant OUTPUT`.

Each error is planted in up to TRIAL_COUNT tenants of a valid history, one at a time. It changes
only an answer that no concurrent write or allowed staleness can explain, so all must be detected.
"""

import copy
import random
import sys
from pathlib import Path

from audit.linearizability import model
from audit.linearizability.check import check_tenant, load_history, resolve_write
from audit.model import Json

TRIAL_COUNT = 30
# A request, one of its keys, and the write that alone determines that key during the request.
Target = tuple[Json, int, Json]


class History:
    """One tenant's events. A method raises IndexError if they have no target for its error."""

    def __init__(self, tenant: Json, events: list[Json], generator: random.Random) -> None:
        """Copies `events`, so that the methods can change them."""
        self.tenant, self.events, self.choose = tenant, copy.deepcopy(events), generator.choice
        self.reads = [event for event in self.events if event["type"] == "read"]
        writes = [e for e in self.events if e["type"] == "write" and not e.get("is_repetition")]
        self.originals = {write["number"]: write for write in writes}
        self.writes = [w for e in self.originals.values() if (w := resolve_write(e, []))]

    def list_effective_writes(self, start: float, end: float, key: int | None = None) -> list[Json]:
        """Returns the writes that can change `key`, or any key, between `start` and `end`."""
        return [
            write
            for write in self.writes
            if write["status"] in (200, None)
            and write["start"] <= end
            and write["end"] >= start
            and (key is None or write["kind"] == "replace" or key in write.get("keys", [key]))
        ]

    def list_targets(self, requests: list[Json], kinds: tuple[str, ...]) -> list[Target]:
        """Returns the `requests` that follow an unconditional write of `kinds`, with no other."""
        targets = []
        for write in self.writes:
            is_conditional = "mode" in write or (write["kind"] != "replace" and write.get("filter"))
            if write["kind"] not in kinds or write["status"] != 200 or is_conditional:
                continue
            for key in write.get("keys", ()):
                later = self.list_effective_writes(write["start"], sys.float_info.max, key)
                for request in requests:
                    start = request["start"] - (request.get("staleness_s") or 0)
                    if write["end"] < start and key in request.get("keys", [key]):
                        others = [w for w in later if w is not write and w is not request]
                        if all(other["start"] > request["end"] for other in others):
                            targets.append((request, key, write))
        return targets

    def choose_stored_item(self, kind: str = "retrieve", **fields: object) -> Target:
        """Returns a complete read of `kind` with `fields` that must return an upsert's item."""
        reads = [r for r in self.reads if r["kind"] == kind and fields.items() <= r.items()]
        reads = [read for read in reads if read.get("items") and not read.get("is_partial")]
        targets = self.list_targets(reads, ("upsert", "replace"))
        read, key, write = self.choose([t for t in targets if t[1] in t[0]["items"]])
        read["versions"] = {}
        return read, key, write

    def choose_earlier_read(self, key: int, write: Json) -> Json:
        """Returns a linearizable read that returned `key` before `write` began."""
        reads = [read for read in self.reads if key in read.get("items", ())]
        return self.choose(
            [r for r in reads if r["end"] < write["start"] and r["staleness_s"] is None]
        )

    def duplicate_read(self, kind: str, field: str) -> Json:
        """Adds a copy of a read during which no write applies, so that both must be equal."""
        reads = [r for r in self.reads if r["kind"] == kind and r.get(field)]
        reads = [r for r in reads if r["staleness_s"] is None]
        read = self.choose(
            [r for r in reads if not self.list_effective_writes(r["start"], r["end"])]
        )
        self.events.append(copy.deepcopy(read))
        return read

    def plant_stale_read(self) -> None:
        """A read without a token returns an overwritten item."""
        read, key, write = self.choose_stored_item(staleness_s=None)
        read["items"][key] = self.choose_earlier_read(key, write)["items"][key]

    def plant_read_beyond_staleness(self) -> None:
        """A token read returns an item that was overwritten before its bound of 100 ms."""
        read, key, write = self.choose_stored_item(staleness_s=0.1)
        read["items"][key] = self.choose_earlier_read(key, write)["items"][key]

    def plant_missed_own_write(self) -> None:
        """A token read that may be 20 s stale lacks its session's last write."""
        read, key, write = self.choose_stored_item()
        session = self.originals[write["number"]]["session"] = "planted"
        old_item = self.choose_earlier_read(key, write)["items"][key]
        fields = {"session": session, "staleness_s": 20, "process_start": 0, "keys": [key]}
        self.events.append(read | fields | {"items": {key: old_item}})

    def plant_lost_item(self) -> None:
        """A read lacks an acknowledged item."""
        read, key, _ = self.choose_stored_item()
        del read["items"][key]

    def plant_short_query(self) -> None:
        """A query lacks a matching item."""
        read, key, _ = self.choose_stored_item("query")
        del read["items"][key]

    def plant_revived_item(self) -> None:
        """A read returns a deleted item."""
        reads = [read for read in self.reads if read["kind"] == "retrieve" and "items" in read]
        read, key, write = self.choose(self.list_targets(reads, ("delete",)))
        read["items"][key] = self.choose_earlier_read(key, write)["items"][key]

    def plant_applied_refusal(self) -> None:
        """All attempts of a visible upsert are refused."""
        for attempt in self.originals[self.choose_stored_item()[2]["number"]]["attempts"]:
            attempt["status"] = 503

    def plant_write_after_its_deadline(self) -> None:
        """An abandoned upsert appears after a read that followed its deadline and lacked it."""
        _, key, write = self.choose_stored_item(staleness_s=None)
        deadline = self.choose_earlier_read(key, write)["start"] - 0.001
        attempt = {"start": deadline - 0.2, "end": deadline - 0.1, "status": 0, "count": None}
        self.originals[write["number"]] |= {"attempts": [attempt], "deadline": deadline}

    def plant_other_count_of_retry(self) -> None:
        """A retry gets another `affected_count`."""
        write = self.choose([w for w in self.writes if w["status"] == 200 and w["count"]])
        attempts = self.originals[write["number"]]["attempts"]
        attempts.append(attempts[-1] | {"status": 200, "count": write["count"] + 1})

    def plant_wrong_affected_count(self) -> None:
        """The delete of a stored item affects nothing. A split tenant's counts are not checked."""
        deletes = [w for w in self.writes if w["kind"] == "delete" and "keys" in w]
        deletes = [w for w in deletes if w.get("count") and not self.tenant["is_split"]]
        write, _, _ = self.choose(self.list_targets(deletes, ("upsert", "replace")))
        for attempt in self.originals[write["number"]]["attempts"]:
            attempt["count"] = 0

    def plant_stale_vector(self) -> None:
        """An item's second vector is of another write than its first."""
        read, key, _ = self.choose_stored_item()
        item = read["items"][key]
        read["items"][key] = (*item[: model.V2], item[model.V1] - 1, item[model.S])

    def plant_wrong_count(self) -> None:
        """A count is too high by one."""
        self.duplicate_read("count", "count")["count"] += 1

    def plant_wrong_facet(self) -> None:
        """A facet's count is too high by one."""
        self.duplicate_read("facet", "counts")["counts"][0][1] += 1

    def plant_repeated_version(self) -> None:
        """Two contents of a key have one version."""
        reads = [read for read in self.reads if 2 in read.get("versions", ())]
        first = self.choose(reads)
        others = [r for r in reads if r["items"][2][model.U] != first["items"][2][model.U]]
        self.choose(others)["versions"][2] = first["versions"][2]


def run_trials(directory: Path) -> int:
    """Prints each error's detection rate, and returns 1 if an error is missed or has no trial."""
    tenants = [entry for entry in load_history(directory)[0] if check_tenant(*entry) == ([], 0)]
    generator, has_failed = random.Random(1), False
    plants = {name: method for name, method in vars(History).items() if name.startswith("plant_")}
    for name, plant_error in plants.items():
        results: list[bool] = []
        for tenant, events in generator.sample(tenants, len(tenants)):
            history = History(tenant, events, generator)
            try:
                plant_error(history)
            except IndexError:
                continue
            results.append(bool(check_tenant(tenant, history.events)[0]))
            if len(results) == TRIAL_COUNT:
                break
        print(f"{name}: detected {sum(results)} of {len(results)}")
        has_failed |= not results or not all(results)
    return int(has_failed)


if __name__ == "__main__":
    sys.exit(run_trials(Path(sys.argv[1])))
