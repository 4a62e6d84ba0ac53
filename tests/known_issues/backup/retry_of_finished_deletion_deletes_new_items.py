"""A keyed deletion of an explicit tenant finishes, and the tenant's new creation applies in part. After a restore,
a retry of the deletion deletes new items. The control lets the creation finish."""

from operator_cluster import IS_CONTROL, Cluster, run_check
from retries_after_repair import (
    BINARY,
    DELETION,
    VERSION_2_BINARY,
    C,
    apply_partly,
    build_upsert,
    create_tenants,
    restore_collection,
)


def find_problems():
    with Cluster() as cluster:
        cluster.wait_for_version(2 if BINARY == VERSION_2_BINARY else 3)
        node = create_tenants(cluster)
        cluster.call(*DELETION)
        creation = ("PUT", f"{C}/shards?timeout=2", {"shard_key": "wide"})
        if IS_CONTROL:
            cluster.call(*creation)
        else:
            apply_partly(cluster, node, creation)
        cluster.run_checked("backup", "c", cluster.root / "b")
        restore_collection(cluster)
        cluster.call(*creation)
        cluster.call(*build_upsert("wide", range(30)))
        print("retry:", cluster.send(0, *DELETION))
        cluster.call(*creation)
        item_count = len(cluster.read_items("c", "wide"))
        return [] if item_count == 30 else [f"{item_count} of 30 items remain"]


run_check(find_problems)
