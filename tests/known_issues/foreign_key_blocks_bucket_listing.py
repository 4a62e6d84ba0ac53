"""One unrelated object with `//` in its key stops the restores and recovery points of its prefix.

The control stores the same object with one slash.
"""

import time

from harness.cluster import Cluster
from harness.object_store_mock import ObjectStore
from harness.script import FIRST_PORT, IS_CONTROL, poll_until, run_script, wait_until

SEPARATOR = "/" if IS_CONTROL else "//"


def count_records(store, prefix):
    return sum(key.startswith(prefix) and key.endswith(".backup") for key in list(store.objects))


def find_violations():
    violations = []
    with ObjectStore(FIRST_PORT + 50) as store, Cluster() as cluster:
        cluster.create_collection("articles")
        cluster.upsert_points("articles", range(100))
        cluster.check_command(0, "backup", "articles", "s3://backups/manual")
        cluster.check_command(
            0, "continuous-backup", "start", "articles", "s3://backups/points", "--interval-s=1"
        )
        wait_until(lambda: count_records(store, "points/"), description="a recovery point")
        for prefix in ("manual", "points"):
            store.put_object(f"{prefix}{SEPARATOR}notes.txt", b"owned by the search team")
        for arguments in (
            ["restore", "s3://backups/manual", "--collection=from-manual"],
            ["restore", "s3://backups/points", "--collection=from-points"],
            ["backup", "articles", "s3://backups/manual"],
        ):
            exit_status, output = cluster.run_command(0, *arguments)
            if exit_status != 0:
                violations.append(f"{arguments}: {output}")
        # A writer lists the prefix when it starts, after a failure, and every 10 minutes.
        for node in cluster.nodes:
            cluster.kill_node(node)
            cluster.start_node(node)
            cluster.wait_until_ready(cluster.nodes)
        time.sleep(2)
        record_count = count_records(store, "points/")
        if not poll_until(lambda: count_records(store, "points/") > record_count, 20):
            violations.append("no recovery point was added within 20 s, with interval_s=1")
    return violations


run_script(find_violations)
