"""While large payload edits of several tenants overlap, no change for all tenants ever applies.

The addition of a generation reaches only the other shard, and then no tenant can move. In the
control, each edit is small enough to apply in one entry.
"""

from harness.cluster import Cluster
from harness.move_support import (
    NAME,
    create_tenant_collection,
    get_layouts,
    keep_editing_payloads,
    upsert_points,
)  # fmt: skip
from harness.script import IS_CONTROL, poll_until, run_script

EDITED_ITEM_COUNT = 500 if IS_CONTROL else 30_000
TIMEOUT_S = 45


def find_violations():
    with Cluster() as cluster:
        create_tenant_collection(cluster, {"v1": {"size": 2, "distance": "Dot"}}, 2)
        points = [{"id": i, "vector": {"v1": [1, 1]}} for i in range(EDITED_ITEM_COUNT)]
        for number in range(30):
            upsert_points(cluster, f"tenant-{number}", points[:1])
        layouts = get_layouts(cluster).items()
        idle_tenant, *edited_tenants = [
            name for name, known in layouts if known["shard_indexes"] == [1]
        ][:11]
        # Unequal sizes keep the edits from ending together.
        for index, tenant in enumerate(edited_tenants):
            upsert_points(cluster, tenant, points[index * len(points) // 15 :])

        addition = ["generation", "add", NAME, "v2", "--dimension", 2, "--metric", "dot"]
        results = []

        def add_generation():
            results.append(cluster.run_command(0, *addition))
            return results[-1][0] == 0

        with keep_editing_payloads(cluster, edited_tenants) as status_counts:
            if poll_until(add_generation, TIMEOUT_S):
                return []
            move = ["reshard", "move", NAME, "--tenant", idle_tenant, "--shards", 0]
            print("move of an idle tenant:", cluster.run_command(0, *move))
        print(f"edits: {dict(status_counts)}")
        return [f"{len(results)} commands in {TIMEOUT_S} s failed, the last with {results[-1][1]}"]


run_script(find_violations)
