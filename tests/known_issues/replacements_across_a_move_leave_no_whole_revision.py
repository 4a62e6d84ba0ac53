"""Concurrent replacements of a split tenant that is being moved leave neither revision whole.

No fault is injected. With --control, the tenant does not move.
"""

import collections
import itertools
import random
import time
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_script

PATH, DURATION_S, PASSAGE_COUNT, WRITER_COUNT, TENANT_COUNT = "/collections/articles", 25, 12, 4, 6


def replace_article(cluster, tenant, revision):
    time.sleep(random.uniform(0, 0.02))
    payload = {"article": 1, "revision": revision}
    points = [
        {"id": 100 * revision + n, "vector": [1, n], "payload": payload}
        for n in range(PASSAGE_COUNT)
    ]
    deletion = {
        "shard_key": tenant,
        "filter": {"must": [{"key": "article", "match": {"value": 1}}]},
    }
    body = {
        "operations": [{"delete": deletion}, {"upsert": {"shard_key": tenant, "points": points}}]
    }
    return cluster.send(
        revision % 3,
        "POST",
        f"{PATH}/points/batch",
        body,
        {"Idempotency-Key": f"{tenant}-{revision}"},
    )[0]


def run_tenants(cluster, prefix):
    deadline, outcomes, revisions = (
        time.monotonic() + DURATION_S,
        collections.Counter(),
        itertools.count(1),
    )
    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        for round_index in itertools.count():
            if time.monotonic() > deadline:
                return outcomes
            if round_index % 24 == 0:
                tenant = f"{prefix}-{round_index}"
                cluster.call(0, "PUT", f"{PATH}/shards", {"shard_key": tenant, "shards_number": 3})
            if round_index % 2 == 1 and not IS_CONTROL:
                body = {"shard_key": tenant, "shard_indexes": random.sample(range(3), 3)}
                outcomes[
                    f"move {cluster.send(0, 'POST', '/raftvec/collections/articles/move-tenant', body)[0]}"
                ] += 1
            batch = list(itertools.islice(revisions, WRITER_COUNT))
            statuses = list(
                executor.map(lambda revision: replace_article(cluster, tenant, revision), batch)
            )
            points = cluster.call(
                0, "POST", f"{PATH}/points/scroll", {"shard_key": tenant, "limit": 100}
            )["points"]
            counts = collections.Counter(point["payload"]["revision"] for point in points)
            if set(statuses) != {200}:
                outcomes["unacknowledged"] += 1
            elif PASSAGE_COUNT not in counts.values():
                outcomes["no whole revision"] += 1
                print(tenant, batch, dict(counts))
            else:
                outcomes["whole" if len(counts) == 1 else "whole, with further items"] += 1


def find_violations():
    with Cluster() as cluster, ThreadPoolExecutor(TENANT_COUNT) as executor:
        cluster.create_collection("articles", shard_number=3, sharding_method="custom")
        outcomes = sum(
            executor.map(run_tenants, [cluster] * TENANT_COUNT, range(TENANT_COUNT)),
            collections.Counter(),
        )
    print(dict(outcomes))
    count = outcomes["no whole revision"]
    return [f"{count} rounds of acknowledged replacements left no whole revision"] if count else []


run_script(find_violations)
