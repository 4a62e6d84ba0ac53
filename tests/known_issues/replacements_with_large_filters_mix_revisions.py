"""Two concurrent replacements with different filters of over 1 KiB leave neither revision.

Both filters match the article. A shard of the split tenant keeps only the hash of such a filter, so it
cannot order them. In the control, each filter has 5 URLs instead of 41.
"""

from concurrent.futures import ThreadPoolExecutor

from harness.cluster import Cluster
from harness.replacement_support import (
    COLLECTION,
    build_replacement,
    create_tenant,
    is_one_revision,
    read_revisions,
)
from harness.script import IS_CONTROL, run_script

ARTICLE_COUNT = 500
OTHER_URL_COUNT = 4 if IS_CONTROL else 40


def replace_article(cluster, article, revision):
    other_articles = [f"removed-{revision}-{index}" for index in range(OTHER_URL_COUNT)]
    body = build_replacement(article, revision, [article, *other_articles])
    cluster.call(revision, "POST", f"{COLLECTION}/points/batch", body)


def find_violations():
    with Cluster() as cluster, ThreadPoolExecutor(2) as executor:
        create_tenant(cluster, 3)
        results = []
        for article in range(ARTICLE_COUNT):
            list(executor.map(replace_article, [cluster] * 2, [article] * 2, [0, 1]))
            results.append(read_revisions(cluster, 2, article))
        if mixed := [revisions for revisions in results if not is_one_revision(revisions)]:
            return [f"{len(mixed)} of {ARTICLE_COUNT} articles are neither revision: {mixed[:3]}"]
        return []


run_script(find_violations)
