"""`Purge: complete` while the index of a deleted tenant is in every snapshot, with a vector of the tenant as its center.

The tenant's items are deleted by id before the tenant is. The control deletes only the tenant.
"""

import random
import struct
import time
from pathlib import Path

from operator_cluster import IS_CONTROL, Cluster, run_check, wait_until

DIMENSION, ITEM_COUNT = 32, 600


def list_files_with_bytes(root: Path, pattern: str, content: bytes) -> list[str]:
    paths = []
    for path in sorted(root.glob(pattern)):
        try:
            if path.is_file() and content in path.read_bytes():
                paths.append(str(path.relative_to(root)))
        except FileNotFoundError:
            pass
    return paths


def find_problems() -> list[str]:
    generator = random.Random(1)
    frequent_vector = [generator.gauss(0, 1) for _ in range(DIMENSION)]
    # The center is a componentwise median. With 40% of equal vectors it is that vector, which a byte search can find.
    points = [
        {
            "id": index,
            "vector": [
                value + generator.gauss(0, 0.1) * (index % 5 >= 2) for value in frequent_vector
            ],
        }
        for index in range(ITEM_COUNT)
    ]
    content = struct.pack(f"<{DIMENSION}f", *frequent_vector)
    with Cluster(options=["--purge-interval-s=1"]) as cluster:
        spec = {"vectors": {"size": DIMENSION, "distance": "Euclid"}, "sharding_method": "custom"}
        cluster.call("PUT", "/collections/c", spec)
        cluster.call("PUT", "/collections/c/points", {"shard_key": "acme", "points": points})
        time.sleep(3)
        if not IS_CONTROL:
            cluster.call(
                "POST",
                "/collections/c/points/delete",
                {"shard_key": "acme", "points": list(range(ITEM_COUNT))},
            )
        cluster.call("DELETE", "/raftvec/collections/c/tenants/acme")
        wait_until(lambda: cluster.get_status()["purge"]["is_complete"])
        time.sleep(20)
        cluster.run_checked("backup", "c", cluster.root / "backups")
        paths = list_files_with_bytes(cluster.root, "**/*", content)
        return [
            f"20 s after is_complete=true, a whole vector of the deleted tenant is in {paths}"
        ] * bool(paths)


run_check(find_problems)
