"""A backup has a partly deleted explicit tenant. After its restore at cluster version 2, retries of other tenants'
upserts revive deleted items (journal 724). The control finishes the upgrade before the restore."""

from operator_cluster import IS_CONTROL, Cluster, run_check
from retries_after_repair import (
    DELETION,
    VERSION_2_BINARY,
    C,
    apply_partly,
    build_upsert,
    create_tenants,
    restore_collection,
    upgrade_cluster,
)


def find_problems():
    with Cluster(binary=VERSION_2_BINARY) as cluster:
        cluster.wait_for_version(2)
        node = create_tenants(cluster)
        apply_partly(cluster, node, DELETION)
        tenants = [f"t{index}" for index in range(6)]
        for tenant in tenants:
            cluster.call(*build_upsert(tenant, [7]), {"Idempotency-Key": tenant})
            cluster.call("POST", f"{C}/points/delete", {"shard_key": tenant, "points": [7]})
        cluster.run_checked("backup", "c", cluster.root / "b")
        upgrade_cluster(cluster, is_complete=IS_CONTROL)
        restore_collection(cluster)
        for tenant in tenants:
            cluster.call(*build_upsert(tenant, [7]), {"Idempotency-Key": tenant})
        return [
            f"the retry revived item 7 of {tenant}"
            for tenant in tenants
            if 7 in cluster.read_items("c", tenant)
        ]


run_check(find_problems)
