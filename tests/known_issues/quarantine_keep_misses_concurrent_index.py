"""An added shard lacks a `uuid` index that was acknowledged during `quarantine keep`.

force-rejoin has rolled the shard back into its first move. It ignores changes for all tenants until it
adopts the schema, which the command has read earlier. That is a race, so the script has
several trials. The control creates the indexes before the command.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import Cluster, finish_command
from harness.move_support import (
    NAME,
    C,
    create_tenant_collection,
    list_copies,
    replace_disks,
    run_force_rejoin,
    stop_follower_during_copy,
    upsert_points,
)
from harness.script import IS_CONTROL, SetupError, run_script

ITEM_COUNT, TENANT = 60_000, {"shard_key": "acme"}
KEYS = [f"key{index}" for index in range(60)]
INDEX_INTERVAL_S, TRIAL_COUNT = 0.001, 10
USER_ID = "AAAAAAAA-0000-0000-0000-000000000001"


def create_point(point_id, payload):
    return {"id": point_id, "vector": {"v1": [point_id % 97] * 32}, "payload": payload}


def create_indexes(cluster):
    """Return the keys whose index was acknowledged."""

    def create_index(key):
        time.sleep(KEYS.index(key) * INDEX_INTERVAL_S)
        return cluster.send(0, "PUT", f"{C}/index", {"field_name": key, "field_schema": "uuid"})[0]

    with ThreadPoolExecutor(len(KEYS)) as executor:
        statuses = dict(zip(KEYS, executor.map(create_index, KEYS), strict=True))
    return [key for key, status in statuses.items() if status == 200]


def count_matches(cluster, key):
    condition = {"key": key, "match": {"value": USER_ID.lower()}}
    body = TENANT | {"filter": {"must": condition}}
    return cluster.call(0, "POST", f"{C}/points/count", body)["count"]


def run_trial():
    with Cluster(node_count=6) as cluster:
        create_tenant_collection(cluster, {"v1": {"size": 32, "distance": "Dot"}})
        cluster.check_command(0, "reshard", "add-shards", NAME, "--shard-count", 2)
        upsert_points(cluster, "acme", [create_point(index, {}) for index in range(ITEM_COUNT)])
        follower, other_nodes = stop_follower_during_copy(cluster, "acme", 1)
        replace_disks(cluster, other_nodes, [follower])
        run_force_rejoin(cluster)
        if "acme" not in list_copies(cluster):
            raise SetupError("the follower was not stopped during the copy")

        keys = create_indexes(cluster) if IS_CONTROL else None
        command = cluster.start_command(0, "quarantine", "keep", NAME, "--only-copies")
        keys = keys or create_indexes(cluster)
        exit_status, output = finish_command(command, 60)
        if exit_status != 0 or not keys:
            raise SetupError(f"{keys=}, {exit_status=}: {output}")

        upsert_points(cluster, "acme", [create_point(0, dict.fromkeys(keys, USER_ID))])
        if missed_keys := [key for key in keys if not count_matches(cluster, key)]:
            return [f"of {len(keys)} acknowledged indexes, filters ignore those of {missed_keys}"]
        return []


def find_violations():
    return next(filter(None, (run_trial() for _ in range(TRIAL_COUNT))), [])


run_script(find_violations)
