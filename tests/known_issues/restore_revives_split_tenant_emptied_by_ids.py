"""`restore --omit-deleted-tenants` revives the erased item of a split tenant that was emptied by id.

Each tenant has two shards. It loses its only item, and then gets a new one, which hides the erasure if
it reaches the other shard. The control empties the tenants with a delete by filter.
"""

from harness.backup_support import create_backup, scroll_item_ids, upsert_items
from harness.cluster import Cluster
from harness.script import IS_CONTROL, SetupError, run_script

TENANTS = [f"tenant-{index}" for index in range(20)]


def find_violations():
    with Cluster() as cluster:
        directory = cluster.root / "backups"
        cluster.create_collection("passages", shard_number=2, sharding_method="custom")
        for item_id, tenant in enumerate(TENANTS):
            body = {"shard_key": tenant, "shards_number": 2}
            cluster.call(0, "PUT", "/collections/passages/shards", body)
            upsert_items(cluster, "passages", tenant, [item_id])
        backup_id = create_backup(cluster, "passages", directory)
        for item_id, tenant in enumerate(TENANTS):
            body = {"shard_key": tenant} | ({"filter": {}} if IS_CONTROL else {"points": [item_id]})
            cluster.call(0, "POST", "/collections/passages/points/delete", body)
            if scroll_item_ids(cluster, "passages", tenant):
                raise SetupError(f"{tenant=} is not empty")
            upsert_items(cluster, "passages", tenant, [100 + item_id])
        create_backup(cluster, "passages", directory)
        options = [f"--backup-id={backup_id}", "--collection=restored", "--omit-deleted-tenants"]
        print(cluster.check_command(0, "restore", directory, *options))
        if revived := [name for name in TENANTS if scroll_item_ids(cluster, "restored", name)]:
            return [f"the restore revived {len(revived)} of {len(TENANTS)} emptied tenants"]
        return []


run_script(find_violations)
