"""Replacements of articles in the tenant `acme` of the collection `c`."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from harness.script import wait_until

COLLECTION = "/collections/c"
TENANT = {"shard_key": "acme"}
PASSAGE_COUNT, CLIENT_COUNT = 8, 32


def create_tenant(cluster, shard_count):
    cluster.check_command(0, "cluster", "pause")
    cluster.create_collection("c", sharding_method="custom", shard_number=shard_count)
    cluster.call(0, "PUT", f"{COLLECTION}/shards", TENANT | {"shards_number": shard_count})


def format_url(article):
    return f"https://example.com/articles/{article}"


def build_selection(articles):
    condition = {"key": "url", "match": {"any": [format_url(article) for article in articles]}}
    return TENANT | {"filter": {"must": condition}}


def build_replacement(article, revision, deleted_articles):
    """Return a batch that deletes `deleted_articles`, and upserts the passages of `article`."""
    payload = {"url": format_url(article), "revision": revision}
    points = [
        {"id": f"{article}-{revision}-{index}", "vector": [1, index], "payload": payload}
        for index in range(PASSAGE_COUNT)
    ]
    deletion, upsert = build_selection(deleted_articles), TENANT | {"points": points}
    return {"operations": [{"delete": deletion}, {"upsert": upsert}]}


def read_revisions(cluster, node, article):
    """Return the revision of each passage of `article`."""
    body = build_selection([article]) | {"limit": 100}
    page = cluster.call(node, "POST", f"{COLLECTION}/points/scroll", body)
    return sorted(point["payload"]["revision"] for point in page["points"])


def is_one_revision(revisions):
    return len(revisions) == PASSAGE_COUNT and len(set(revisions)) == 1


def send_keyed_replacement(cluster, article):
    """Send revision 0 of `article` through n0, and return the status."""
    body, headers = build_replacement(article, 0, [article]), {"Idempotency-Key": str(article)}
    return cluster.send(0, "POST", f"{COLLECTION}/points/batch", body, headers)[0]


def interrupt_replacements(cluster):
    """Kill and restart n0 while it routes replacements. Return the articles that some shard lacks."""
    new_articles = itertools.count()

    def send_until_failure():
        while send_keyed_replacement(cluster, article := next(new_articles)) == 200:
            pass
        return article

    def interrupt_clients():
        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            futures = [executor.submit(send_until_failure) for _ in range(CLIENT_COUNT)]
            time.sleep(0.3)
            cluster.kill_node(0)
        cluster.start_node(0)
        cluster.wait_until_ready(cluster.nodes)
        articles = [future.result() for future in futures]
        is_partial = lambda article: 0 < len(read_revisions(cluster, 1, article)) < PASSAGE_COUNT
        return list(filter(is_partial, articles))

    return wait_until(
        interrupt_clients, description="a replacement has applied on only some shards"
    )


def retry_replacements(cluster, articles):
    """Return a message if a retry leaves its article with anything but one whole revision."""
    statuses = {send_keyed_replacement(cluster, article) for article in articles}
    results = [read_revisions(cluster, 1, article) for article in articles]
    print(f"{len(articles)} retries got {statuses=}")
    if mixed := [revisions for revisions in results if not is_one_revision(revisions)]:
        return [f"{len(mixed)} of {len(articles)} articles are neither revision: {mixed[:3]}"]
    return []
