"""While shards/delete applies in steps, a tenant's reads get 404, and later listings still count its items.

With --control the tenant is deleted through DELETE /raftvec/collections/c/tenants/NAME, in the same steps.
"""

import threading

from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_script

PATH, ITEM_COUNT, BATCH_ITEM_COUNT, TRIAL_COUNT, READER_COUNT = (
    "/collections/c",
    200_000,
    20_000,
    3,
    3,
)


def find_violations():
    violations = []
    with Cluster() as cluster:
        cluster.create_collection("c", sharding_method="custom")

        def read_until_deleted(node, tenant):
            """Wait for the first linearizable count without items, and then list the tenants."""
            while True:
                status, content = cluster.send(
                    node, "POST", f"{PATH}/points/count", {"shard_key": tenant}
                )
                if status == 404 or (status == 200 and content["result"]["count"] == 0):
                    break
            listed = cluster.call(node, "GET", f"/raftvec{PATH}/tenants")["tenants"]
            if item_count := sum(
                entry["item_count"] for entry in listed if entry["name"] == tenant
            ):
                violations.append(
                    f"a count of {tenant!r} got {status=}, and a later listing has {item_count=}"
                )

        for tenant in (f"tenant{index}" for index in range(TRIAL_COUNT)):
            for first_id in range(0, ITEM_COUNT, BATCH_ITEM_COUNT):
                ids = list(range(first_id, first_id + BATCH_ITEM_COUNT))
                batch = {
                    "ids": ids,
                    "vectors": [[point_id % 97, point_id % 89] for point_id in ids],
                }
                cluster.call(0, "PUT", f"{PATH}/points", {"shard_key": tenant, "batch": batch})
            readers = [
                threading.Thread(target=read_until_deleted, args=(node, tenant), daemon=True)
                for node in range(READER_COUNT)
            ]
            for reader in readers:
                reader.start()
            if IS_CONTROL:
                cluster.call(0, "DELETE", f"/raftvec{PATH}/tenants/{tenant}")
            else:
                cluster.call(0, "POST", f"{PATH}/shards/delete", {"shard_key": tenant})
            for reader in readers:
                reader.join(60)
            if violations:
                break
    return violations


run_script(find_violations)
