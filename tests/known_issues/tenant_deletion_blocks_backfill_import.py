"""`import --backfill` stores nothing if one tenant of its file was deleted after the export.

The control deletes that tenant's items by id, which the import skips.
"""

from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_script
from harness.tenant_collection import (
    NAME,
    PATH,
    create_collection,
    read_rows,
    upsert_points,
    write_rows,
)

POINT_IDS = [1, 2, 3]


def check_backfill(has_explicit_tenants):
    with Cluster() as cluster:
        create_collection(cluster)
        for tenant in ("acme", "globex"):
            upsert_points(cluster, tenant, POINT_IDS)
        if has_explicit_tenants:
            cluster.call(0, "PUT", f"/raftvec{PATH}/tenant-policy", {"explicit": True})
        cluster.check_command(0, "generation", "add", NAME, "v2", "--dimension=2", "--metric=dot")
        missing_path, vector_path = cluster.root / "missing.jsonl", cluster.root / "vectors.jsonl"
        cluster.check_command(0, "export", NAME, missing_path, "--missing=v2")
        rows = [row | {"vector": {"v2": [0, 1]}} for row in read_rows(missing_path)]
        write_rows(vector_path, rows)

        if IS_CONTROL:
            selector = {"shard_key": "globex", "points": POINT_IDS}
            cluster.call(0, "POST", f"{PATH}/points/delete", selector)
        elif has_explicit_tenants:
            cluster.call(0, "DELETE", f"/raftvec{PATH}/tenants/globex")
        else:
            cluster.call(0, "POST", f"{PATH}/shards/delete", {"shard_key": "globex"})

        exit_status, output = cluster.run_command(0, "import", NAME, vector_path, "--backfill")
        coverage = cluster.call(0, "GET", f"/raftvec{PATH}/generations")
        item_count = coverage["item_count"]
        missing_count = coverage["generations"]["v2"]["missing_count"]
        if (exit_status, missing_count, item_count) == (0, 0, len(POINT_IDS)):
            return []
        return [
            f"{has_explicit_tenants=}: {exit_status=}, {missing_count=}, {item_count=}: {output}"
        ]


run_script(lambda: check_backfill(False) + check_backfill(True))
