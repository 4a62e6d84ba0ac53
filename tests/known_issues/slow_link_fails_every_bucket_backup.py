"""A backup fails on a steady link to the store, because its concurrent parts each take longer than a fixed 30 s.

The link has 0.7 MB/s, at which the 50 MB need about 70 s. The control has 7 MB/s.
"""

import random
import time

from harness.cluster import Cluster
from harness.object_store_mock import ObjectStore
from harness.script import FIRST_PORT, IS_CONTROL, run_script

LINK_BYTES_PER_S = 7_000_000 if IS_CONTROL else 700_000
ITEM_COUNT, BATCH_ITEM_COUNT, DIMENSION = 40_000, 2_000, 256


def find_violations():
    with ObjectStore(FIRST_PORT + 50) as store, Cluster() as cluster:
        cluster.create_collection(
            "articles", vectors={"size": DIMENSION, "distance": "Dot"}, shard_number=2
        )
        generator = random.Random(1)
        for first_id in range(0, ITEM_COUNT, BATCH_ITEM_COUNT):
            point_ids = range(first_id, first_id + BATCH_ITEM_COUNT)
            points = [
                {"id": point_id, "vector": list(generator.randbytes(DIMENSION))}
                for point_id in point_ids
            ]
            cluster.call(0, "PUT", "/collections/articles/points?timeout=60", {"points": points})
        store.bytes_per_s, start_time = LINK_BYTES_PER_S, time.monotonic()
        exit_status, output = cluster.run_command(
            0, "backup", "articles", "s3://backups/articles", timeout_s=170
        )
        duration_s = round(time.monotonic() - start_time)
        stored_bytes = sum(len(content) for content, _ in store.objects.values())
        print(
            f"{exit_status=} {duration_s=} transferred_bytes={store.transferred_bytes} {stored_bytes=}"
        )
        return [] if exit_status == 0 else [f"the backup failed: {output[-300:]}"]


run_script(find_violations)
