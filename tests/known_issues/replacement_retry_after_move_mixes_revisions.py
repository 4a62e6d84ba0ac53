"""After a move, the keyed retry of a replacement adds its items to those of a later replacement.

The router is killed between the shards of a split tenant. The record of the later replacement does not
move with the tenant. The control leaves out the move.
"""

from harness.backup_support import move_tenant
from harness.cluster import Cluster
from harness.replacement_support import (
    COLLECTION,
    build_replacement,
    create_tenant,
    interrupt_replacements,
    retry_replacements,
)
from harness.script import IS_CONTROL, run_script

BATCH = f"{COLLECTION}/points/batch"


def find_violations():
    with Cluster() as cluster:
        create_tenant(cluster, 2)
        articles = interrupt_replacements(cluster)
        for article in articles:
            cluster.call(0, "POST", BATCH, build_replacement(article, 1, [article]))
        if not IS_CONTROL:
            move_tenant(cluster, "c", "acme", [0])
        return retry_replacements(cluster, articles)


run_script(find_violations)
