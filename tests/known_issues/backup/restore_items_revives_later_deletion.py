"""`restore-items --only --undelete` revives an item that was written and deleted after the list was made.

Promise: docs/runbook.md, step 4: "An item that has changed since step 2 is skipped. The command can be repeated."
Trigger: item 1 is upserted and deleted between steps 2 and 4.
Cause: select_differences in item_restore.rs represents every absence as version 0, and no shard records deleted ids.
`--control` edits the item instead of deleting it.
"""

from operator_cluster import IS_CONTROL, Cluster, run_check

POINTS = "/collections/c/points"


def upsert_items(cluster: Cluster, ids: list[int], text: str) -> None:
    points = [{"id": i, "vector": [i, 1], "payload": {"text": text}} for i in ids]
    cluster.call("PUT", POINTS, {"shard_key": "acme", "points": points})


def delete_items(cluster: Cluster, ids: list[int]) -> None:
    cluster.call("POST", f"{POINTS}/delete", {"shard_key": "acme", "points": ids})


def find_problems() -> list[str]:
    with Cluster() as cluster:
        spec = {"vectors": {"size": 2, "distance": "Dot"}, "sharding_method": "custom"}
        cluster.call("PUT", "/collections/c", spec)
        upsert_items(cluster, [1, 2, 3], "backup")
        cluster.run_checked("backup", "c", cluster.root / "backup")
        delete_items(cluster, [1])
        cluster.run_checked("restore", cluster.root / "backup", "--collection=before")
        command = ("restore-items", "c", "--from=before", "--tenant=acme")
        list_path = cluster.root / "differences.jsonl"
        cluster.run_checked(*command, "--list", list_path)
        upsert_items(cluster, [1], "later")
        if not IS_CONTROL:
            delete_items(cluster, [1])
        cluster.run_checked(*command, "--only", list_path, "--undelete")
        item = cluster.read_items("c", "acme").get(1)
        if item and item["payload"]["text"] == "backup":
            return [f"item 1 changed after the list, but was restored: {item}"]
        return []


run_check(find_problems)
