"""Switches an alias to one new collection after another, while clients use it."""

import asyncio
import bisect
import itertools

from audit.feature import VECTORS, FeatureClient, get_latest_effect, is_refused, select_events
from audit.model import Json, Violation

ALIAS_PATH = "/collections/live"
# Collection `n` has the item `n`. The writes through the alias have greater ids.
MAX_COLLECTION_COUNT, FIRST_WRITTEN_ID = 200, 1000


def build_upsert(item_id: int) -> Json:
    """Returns the body of an upsert of one item."""
    return {"points": [{"id": item_id, "vector": {"v1": [1, 0]}, "payload": {}}]}


class AliasClient(FeatureClient):
    """One operator and four clients."""

    async def switch_alias(self, index: int) -> None:
        """Creates collection `index` and gives it the alias, and then deletes its predecessor."""
        name = f"aliased{index}"
        body = {"vectors": VECTORS, "shard_number": 1 + index % 2}
        await self.repeat_request("PUT", f"/collections/{name}", body)
        await self.repeat_request("PUT", f"/collections/{name}/points", build_upsert(index))
        actions: list[Json] = [{"delete_alias": {"alias_name": "live"}}] if index else []
        actions.append({"create_alias": {"alias_name": "live", "collection_name": name}})
        event = {"type": "alias_switch", "index": index}
        await self.send_change(event, "POST", "/collections/aliases", {"actions": actions})
        if index:
            # A stale router would still find the earlier collection.
            await asyncio.sleep(self.generator.choice([0, 2]))
            path = f"/collections/aliased{index - 1}"
            response = await self.repeat_request("POST", path + "/points/scroll", {"limit": 10000})
            ids = [point["id"] for point in response.body["result"]["points"]]
            self.cluster.record_event("alias_contents", index=index - 1, ids=ids)
            await self.repeat_request("DELETE", path)

    async def run_switches(self) -> None:
        """Switches to each further collection."""
        for index in range(1, MAX_COLLECTION_COUNT):
            await asyncio.sleep(1)
            await self.switch_alias(index)

    async def run_client(self, first_id: int) -> None:
        """Alternates between a write and a read of its item, as one session."""
        is_native, headers = first_id == FIRST_WRITTEN_ID, dict[str, str]()
        for item_id in itertools.count(first_id, 4):
            for event_type, method, body in (
                ("alias_write", "PUT", build_upsert(item_id)),
                ("alias_read", "POST", {"ids": [*range(MAX_COLLECTION_COUNT), item_id]}),
            ):
                api = self.cluster.choose_api(self.generator, is_native=is_native)
                event = {"type": event_type, "id": item_id, "api": api}
                response = await self.send_once(
                    event, method, ALIAS_PATH + "/points", body, headers
                )
                if response.token:
                    headers["x-raftvec-session"] = response.token
            await asyncio.sleep(0.1)

    async def run_requests(self) -> None:
        """Runs until the task is cancelled."""
        await self.switch_alias(0)
        clients = [self.run_client(FIRST_WRITTEN_ID + offset) for offset in range(4)]
        await asyncio.gather(self.run_switches(), *clients)


def check_events(events: list[Json]) -> list[Violation]:  # noqa: C901
    """Checks that each request used one collection that had the alias during that request."""
    switches = select_events(events, "alias_switch")
    starts, ends = [e["start"] for e in switches], [e["end"] for e in switches]

    def list_allowed_indexes(start: float, end: float) -> range:
        return range(bisect.bisect_left(ends, start) - 1, bisect.bisect_right(starts, end))

    violations = []
    reads, writes = select_events(events, "alias_read"), select_events(events, "alias_write")
    for event in reads + writes:
        allowed = list_allowed_indexes(event["start"], event["end"])
        if event["status"] in {400, 500} or (event["status"] in {404, 409} and len(allowed) == 1):
            violations.append(("alias_request_failed", str(event)))
        if "hits" in event:
            indexes = [item_id for item_id, _ in event["hits"] if item_id < FIRST_WRITTEN_ID]
            if len(indexes) != 1 or indexes[0] not in allowed:
                violations.append(("alias_read_of_wrong_collection", f"{allowed}: {event}"))
    writes_by_id = {write["id"]: write for write in writes}
    for read in reads:
        write = writes_by_id[read["id"]]
        has_one_collection = len(list_allowed_indexes(write["start"], read["end"])) == 1
        is_required = has_one_collection and write["status"] == read["status"] == 200
        if is_required and read["id"] not in {item_id for item_id, _ in read["hits"]}:
            violations.append(("alias_read_lacks_session_write", f"{write}, {read}"))
    contents = {e["index"]: set(e["ids"]) for e in select_events(events, "alias_contents")}
    for write in writes:
        allowed = list_allowed_indexes(write["start"], get_latest_effect(write))
        found = [index for index, ids in contents.items() if write["id"] in ids]
        if len(found) > 1 or (found and (is_refused(write) or found[0] not in allowed)):
            violations.append(("alias_write_in_wrong_collection", f"{found}, {allowed}: {write}"))
        # A write that ends after the next switch may follow the listing of its collection.
        if write["status"] == 200 and not found and len(allowed) == 1 and allowed[0] in contents:
            violations.append(("alias_write_lost", f"{allowed}: {write}"))
    return violations
