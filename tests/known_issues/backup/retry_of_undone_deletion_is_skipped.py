"""A keyed tenant deletion applies in part under 0.2.0. After an upgrade, a backup and a restore that undoes it,
its retry succeeds but skips the repaired shards. The control sends the deletion after the upgrade."""

from operator_cluster import IS_CONTROL, Cluster, run_check
from retries_after_repair import (
    DELETION,
    VERSION_2_BINARY,
    C,
    R,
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
        if not IS_CONTROL:
            apply_partly(cluster, node, DELETION)
        upgrade_cluster(cluster)
        for index in range(6):
            cluster.call(*build_upsert(f"t{index}", [1]))
        if IS_CONTROL:
            apply_partly(cluster, node, DELETION)
        cluster.run_checked("backup", "c", cluster.root / "b")
        restore_collection(cluster)
        print("retry:", cluster.call(*DELETION))
        statuses = [cluster.send(0, *build_upsert("wide", [i]))[0] for i in range(30)]
        print(
            cluster.call("GET", f"{R}/tenants")["tenants"][-1],
            cluster.send(0, "POST", f"{C}/points/count", {"shard_key": "wide"}),
        )
        return (
            [f"{statuses.count(200)} of 30 upserts for the deleted tenant got 200"]
            if 200 in statuses
            else []
        )


run_check(find_problems)
