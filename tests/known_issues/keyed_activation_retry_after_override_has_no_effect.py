"""After force-rejoin, the keyed retry of a lost activation is acknowledged and changes nothing.

The shard has lost both a deactivation for all tenants and the activation that reversed it. The
control leaves out the deactivation, and the retry then reports an unknown outcome.
"""

from harness.cluster import Cluster
from harness.move_support import (
    R,
    create_tenant_collection,
    get_layouts,
    list_replicas,
    replace_disks,
    run_force_rejoin,
    upsert_points,
)  # fmt: skip
from harness.script import IS_CONTROL, run_script, wait_until

SPEC = {"size": 2, "distance": "Dot"}


def find_violations():
    with Cluster(node_count=6) as cluster:
        create_tenant_collection(cluster, {"v1": SPEC, "v2": SPEC}, 2)
        for number in range(8):
            point = {"id": 1, "vector": {"v1": [1, 1], "v2": [1, 1]}}
            upsert_points(cluster, f"tenant-{number}", [point])
        layouts = get_layouts(cluster).items()
        tenant = next(name for name, layout in layouts if layout["shard_indexes"] == [1])
        cluster.call(0, "POST", f"{R}/generations/v2/deactivate", {"shard_key": tenant})
        wait_until(
            lambda: len({r["applied_index"] for r in list_replicas(cluster, 1).values()}) == 1
        )
        stopped_node, *lost_nodes = sorted(list_replicas(cluster, 1))
        cluster.kill_node(stopped_node)

        if not IS_CONTROL:
            cluster.call(0, "POST", f"{R}/generations/v2/deactivate", {})
        activation = ("POST", f"{R}/generations/v2/activate", {}, {"Idempotency-Key": "1"})
        cluster.call(0, *activation)
        replace_disks(cluster, lost_nodes, [stopped_node])
        run_force_rejoin(cluster)

        status, _ = cluster.send(0, *activation)
        description = cluster.call(0, "GET", f"{R}/generations", None, {"x-raftvec-tenant": tenant})
        is_active = description["generations"]["v2"]["active"]
        print(f"{status=}, {is_active=}")
        if status == 200 and not is_active:
            return [f"the retry was acknowledged, but v2 is inactive for {tenant=}"]
        return []


run_script(find_violations)
