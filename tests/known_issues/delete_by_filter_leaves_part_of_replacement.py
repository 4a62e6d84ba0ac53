"""A delete by filter and a concurrent replacement both get 200, and leave a part of the new revision.

The delete has no ticket, so it precedes the replacement on one shard of the split tenant and follows
it on another. In the control, the tenant has one shard.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import Cluster
from harness.replacement_support import (
    COLLECTION,
    PASSAGE_COUNT,
    build_replacement,
    build_selection,
    create_tenant,
    read_revisions,
)
from harness.script import IS_CONTROL, run_script

ARTICLE_COUNT = 300


def find_violations():
    with Cluster() as cluster, ThreadPoolExecutor(1) as executor:
        create_tenant(cluster, 1 if IS_CONTROL else 3)
        passage_counts = []
        for article in range(ARTICLE_COUNT):
            body = build_replacement(article, 0, [article])
            replacement = executor.submit(
                cluster.call, 0, "POST", f"{COLLECTION}/points/batch", body
            )
            time.sleep(article % 10 / 2000)
            cluster.call(1, "POST", f"{COLLECTION}/points/delete", build_selection([article]))
            replacement.result()
            passage_counts.append(len(read_revisions(cluster, 2, article)))
        if partial_count := sum(0 < count < PASSAGE_COUNT for count in passage_counts):
            return [f"{partial_count} of {ARTICLE_COUNT} articles are neither deleted nor complete"]
        return []


run_script(find_violations)
