"""After force-rejoin, a keyed retry for all tenants undoes a tenant's later activation.

The first attempt has missed shard 2, which is intact. Shard 1 loses the result, and regains the
effect with the schema. In the control, the first attempt reaches all shards.
"""

import signal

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
from harness.script import IS_CONTROL, SetupError, run_script, wait_until

SPEC = {"size": 2, "distance": "Dot"}


def find_violations():
    with Cluster(node_count=9) as cluster:
        create_tenant_collection(cluster, {"v1": SPEC, "v2": SPEC}, 3)
        cluster.wait_until_ready(cluster.nodes)
        shard_nodes = [sorted(list_replicas(cluster, index)) for index in range(3)]
        if len({node for nodes in shard_nodes for node in nodes}) != 9 or 0 not in shard_nodes[0]:
            raise SetupError(f"the shards share nodes: {shard_nodes=}")
        for number in range(12):
            point = {"id": 1, "vector": {"v1": [1, 1], "v2": [1, 1]}}
            upsert_points(cluster, f"tenant-{number}", [point])
        layouts = get_layouts(cluster).items()
        tenant = next(name for name, layout in layouts if layout["shard_indexes"] == [1])
        wait_until(
            lambda: len({r["applied_index"] for r in list_replicas(cluster, 1).values()}) == 1
        )

        def is_active():
            headers = {"x-raftvec-tenant": tenant}
            description = cluster.call(0, "GET", f"{R}/generations", None, headers)
            return description["generations"]["v1"]["active"]

        stopped_node, *lost_nodes = shard_nodes[1]
        cluster.kill_node(stopped_node)
        missed_nodes = [] if IS_CONTROL else shard_nodes[2]
        for node in missed_nodes:
            cluster.kill_node(node, signal.SIGKILL)
        deactivation = ("POST", f"{R}/generations/v1/deactivate", {}, {"Idempotency-Key": "1"})
        print("first attempt:", cluster.send(0, *deactivation)[0])
        for node in missed_nodes:
            cluster.start_node(node)
        cluster.wait_until_ready(missed_nodes)

        replace_disks(cluster, lost_nodes, [stopped_node])
        run_force_rejoin(cluster)
        if is_active():
            raise SetupError("shard 1 has not regained the deactivation")
        cluster.call(0, "POST", f"{R}/generations/v1/activate", {"shard_key": tenant})
        print("retry:", cluster.send(0, *deactivation)[0])
        return [] if is_active() else [f"the retry has undone the later activation for {tenant=}"]


run_script(find_violations)
