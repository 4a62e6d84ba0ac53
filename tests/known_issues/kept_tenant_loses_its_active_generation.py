"""After `quarantine keep`, a tenant whose added shard lost its move has no active generation.

Nobody has deactivated `v1`, but clients without a vector name are refused, and an upsert without
any vector is stored. The control moves the tenant to an initial shard, and not to an added one.
"""

from harness.cluster import Cluster
from harness.move_support import (
    NAME,
    C,
    R,
    create_tenant_collection,
    get_layouts,
    list_copies,
    list_replicas,
    move_tenant,
    replace_disks,
    run_force_rejoin,
    upsert_points,
)  # fmt: skip
from harness.script import IS_CONTROL, SetupError, run_script


def find_violations():
    with Cluster(node_count=6) as cluster:
        create_tenant_collection(cluster, {"size": 2, "distance": "Dot"}, 2 if IS_CONTROL else 1)
        cluster.check_command(0, "reshard", "add-shards", NAME, "--shard-count", 2)
        cluster.check_command(0, "generation", "rename", NAME, "v1")
        tenants = [f"tenant-{number}" for number in range(8)]
        for tenant in tenants:
            upsert_points(cluster, tenant, [{"id": 1, "vector": [1, 1]}])
        layouts = get_layouts(cluster)
        tenant = next(name for name in tenants if layouts[name]["shard_indexes"] == [0])
        stopped_node, *lost_nodes = sorted(list_replicas(cluster, 1))
        if 0 in (stopped_node, *lost_nodes):
            raise SetupError("shard 1 has a replica on n0")
        cluster.wait_until_ready(cluster.nodes)
        cluster.kill_node(stopped_node)
        move_tenant(cluster, tenant, [1])

        replace_disks(cluster, lost_nodes, [stopped_node])
        run_force_rejoin(cluster)
        if tenant not in list_copies(cluster):
            raise SetupError(f"{tenant=} is not quarantined")
        cluster.check_command(0, "quarantine", "keep", NAME, "--only-copies")

        violations, headers = [], {"x-raftvec-tenant": tenant}
        generations = cluster.call(0, "GET", f"{R}/generations", None, headers)["generations"]
        if not generations["v1"]["active"]:
            violations.append("the only generation, v1, is inactive for the tenant")
        for method, path, body, expected_status in (
            ("PUT", "points", {"points": [{"id": 2, "vector": [1, 2]}]}, 200),
            ("POST", "points/query", {"query": [1, 2]}, 200),
            ("PUT", "points", {"points": [{"id": 3, "vector": {}}]}, 400),
        ):
            status, content = cluster.send(0, method, f"{C}/{path}", body, headers)
            if status != expected_status:
                violations.append(f"{body} got {status=}, {expected_status=}: {content}")
        return violations


run_script(find_violations)
