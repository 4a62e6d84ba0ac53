"""A backup of a split tenant that every read reports as deleted restores a part of its items.

`shards/delete` gets 504 while one of the tenant's two shards is down, and nothing finishes it. Once the
original collection is gone, a restore clears the other shard's mark, even with --omit-deleted-tenants.
The control stops no node.
"""

from harness.backup_support import count_items, create_backup, upsert_items
from harness.cluster import Cluster
from harness.move_support import NAME, C, R, create_tenant_collection, list_replicas
from harness.script import IS_CONTROL, run_script, wait_until

TENANT, ITEM_COUNT = {"shard_key": "acme"}, 100


def is_reported_as_deleted(cluster):
    return (
        cluster.send(0, "POST", f"{C}/points/count", TENANT)[0] == 404
        and not cluster.call(0, "GET", f"{C}/shards")["shard_keys"]
        and not cluster.call(0, "GET", f"{R}/tenants")["tenants"]
    )


def find_violations():
    with Cluster(node_count=6) as cluster:
        create_tenant_collection(cluster, {"size": 2, "distance": "Dot"}, 2)
        cluster.wait_until_ready(cluster.nodes)
        cluster.call(0, "PUT", f"{C}/shards", TENANT | {"shards_number": 2})
        upsert_items(cluster, NAME, "acme", range(ITEM_COUNT))
        shard_nodes = (sorted(list_replicas(cluster, index)) for index in range(2))
        stopped_nodes = [] if IS_CONTROL else next(nodes for nodes in shard_nodes if 0 not in nodes)
        for node in stopped_nodes:
            cluster.kill_node(node)
        deletion_status, _ = cluster.send(0, "POST", f"{C}/shards/delete", TENANT)
        for node in stopped_nodes:
            cluster.start_node(node)
        cluster.wait_until_ready(cluster.nodes)
        wait_until(lambda: is_reported_as_deleted(cluster), 15, "the tenant is reported as deleted")

        directory = cluster.root / "backups"
        create_backup(cluster, NAME, directory)
        cluster.call(0, "DELETE", C)
        options = ["--collection=restored", "--omit-deleted-tenants"]
        print(cluster.check_command(0, "restore", directory, *options))
        if item_count := count_items(cluster, "restored", "acme"):
            return [f"{deletion_status=}; the restore revived {item_count} of {ITEM_COUNT} items"]
        return []


run_script(find_violations)
