"""The keyed retry of a change for all tenants undoes the later activation of a tenant that has moved.

The first attempt misses shard 1, which is down. The tenant then moves there from shard 0, and the retry
is new to shard 1. The control leaves out the move.
"""

from harness.cluster import Cluster
from harness.move_support import (
    R,
    create_tenant_collection,
    get_layouts,
    list_replicas,
    move_tenant,
    run_generation_commands,
    upsert_points,
)
from harness.script import IS_CONTROL, SetupError, run_script

SPEC = {"size": 2, "distance": "Dot"}


def find_violations():
    with Cluster(node_count=6) as cluster:
        create_tenant_collection(cluster, {"v1": SPEC, "v2": SPEC}, 2)
        cluster.wait_until_ready(cluster.nodes)
        for number in range(8):
            point = {"id": 1, "vector": {"v1": [1, 1], "v2": [1, 1]}}
            upsert_points(cluster, f"tenant-{number}", [point])
        layouts = get_layouts(cluster).items()
        tenant = next(name for name, layout in layouts if layout["shard_indexes"] == [0])

        def is_active():
            headers = {"x-raftvec-tenant": tenant}
            description = cluster.call(0, "GET", f"{R}/generations", None, headers)
            return description["generations"]["v1"]["active"]

        stopped_nodes = sorted(list_replicas(cluster, 1))
        for node in stopped_nodes:
            cluster.kill_node(node)
        deactivation = ("POST", f"{R}/generations/v1/deactivate", {}, {"Idempotency-Key": "1"})
        status, _ = cluster.send(0, *deactivation)
        for node in stopped_nodes:
            cluster.start_node(node)
        cluster.wait_until_ready(cluster.nodes)
        if status != 504 or is_active():
            raise SetupError(f"the first attempt did not apply on shard 0 alone: {status=}")

        # An operator finishes the step, and rolls it back for one tenant.
        run_generation_commands(cluster, ("deactivate", "v1"))
        cluster.call(0, "POST", f"{R}/generations/v1/activate", {"shard_key": tenant})
        if not IS_CONTROL:
            move_tenant(cluster, tenant, [1])
        if not is_active():
            raise SetupError(f"v1 is inactive for {tenant=} before the retry")

        status, _ = cluster.send(0, *deactivation)
        return [] if is_active() else [f"the retry got {status=}, and deactivated {tenant=} again"]


run_script(find_violations)
