"""After force-rejoin of the only initial shard, a keyed retry undoes a tenant's later activation.

Shard 0 loses the result of a deactivation for all tenants, and regains its effect from the added shard
1, whose result the router does not find. In the control, the collection is created with both shards.
"""

from harness.cluster import Cluster
from harness.move_support import (
    NAME,
    R,
    create_tenant_collection,
    get_layouts,
    list_replicas,
    move_tenant,
    replace_disks,
    run_force_rejoin,
    upsert_points,
)
from harness.script import IS_CONTROL, SetupError, run_script, wait_until

SPEC = {"size": 2, "distance": "Dot"}


def find_violations():
    with Cluster(node_count=6) as cluster:
        create_tenant_collection(cluster, {"v1": SPEC, "v2": SPEC}, 2 if IS_CONTROL else 1)
        for number in range(8):
            point = {"id": 1, "vector": {"v1": [1, 1], "v2": [1, 1]}}
            upsert_points(cluster, f"tenant-{number}", [point])
        layouts = get_layouts(cluster).items()
        tenant, moved_tenant, *_ = (
            name for name, layout in layouts if layout["shard_indexes"] == [0]
        )
        if not IS_CONTROL:
            cluster.check_command(0, "reshard", "add-shards", NAME, "--shard-count=2")
        move_tenant(cluster, moved_tenant, [1])
        cluster.wait_until_ready(cluster.nodes)
        shard_nodes = [sorted(list_replicas(cluster, index)) for index in range(2)]
        if set(shard_nodes[0]) & set(shard_nodes[1]):
            raise SetupError(f"the shards share nodes: {shard_nodes=}")
        wait_until(
            lambda: len({r["applied_index"] for r in list_replicas(cluster, 0).values()}) == 1
        )
        (stopped_node, *lost_nodes), router = shard_nodes[0], shard_nodes[1][0]

        def is_active():
            headers = {"x-raftvec-tenant": tenant}
            description = cluster.call(router, "GET", f"{R}/generations", None, headers)
            return description["generations"]["v1"]["active"]

        cluster.kill_node(stopped_node)
        deactivation = ("POST", f"{R}/generations/v1/deactivate", {}, {"Idempotency-Key": "1"})
        wait_until(lambda: cluster.send(router, *deactivation)[0] == 200)
        replace_disks(cluster, lost_nodes, [stopped_node])
        run_force_rejoin(cluster, router)
        if is_active():
            raise SetupError("shard 0 has not regained the deactivation")
        cluster.call(router, "POST", f"{R}/generations/v1/activate", {"shard_key": tenant})
        status, _ = cluster.send(router, *deactivation)
        print(f"{status=}")
        return [] if is_active() else [f"the retry got {status=}, and deactivated {tenant=} again"]


run_script(find_violations)
