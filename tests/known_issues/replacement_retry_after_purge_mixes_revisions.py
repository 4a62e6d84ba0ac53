"""After a purge, the keyed retry of a replacement adds its items to those of a later replacement.

The router is killed between the shards of a split tenant. The later replacement has another filter that
matches the article. Another tenant's deletion starts a purge, which erases that filter from the shard's
record. The control leaves out that deletion.
"""

from harness.cluster import Cluster
from harness.replacement_support import (
    COLLECTION,
    build_replacement,
    create_tenant,
    interrupt_replacements,
    retry_replacements,
)
from harness.script import IS_CONTROL, run_script, wait_until

BATCH, OTHER_TENANT = f"{COLLECTION}/points/batch", {"shard_key": "other"}


def find_violations():
    with Cluster() as cluster:
        create_tenant(cluster, 2)
        articles = interrupt_replacements(cluster)
        for article in articles:
            cluster.call(0, "POST", BATCH, build_replacement(article, 1, [article, "removed"]))

        cluster.call(0, "PUT", f"{COLLECTION}/shards", OTHER_TENANT | {"shards_number": 2})
        points = [{"id": point_id, "vector": [point_id, 1]} for point_id in range(20)]
        cluster.call(0, "PUT", f"{COLLECTION}/points", OTHER_TENANT | {"points": points})
        if not IS_CONTROL:
            cluster.call(0, "POST", f"{COLLECTION}/shards/delete", OTHER_TENANT)
            is_purged = lambda: cluster.get_status(0)["purge"]["is_complete"]
            wait_until(is_purged, description="the purge is complete")
        return retry_replacements(cluster, articles)


run_script(find_violations)
