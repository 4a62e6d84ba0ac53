"""The restore command of 0.2.0, on new nodes, continues with the source's versions if 0.2.0 had inflated them.
A stale backfill then attaches. The control restores with the new command."""

import os

from operator_cluster import BINARY, IS_CONTROL, Cluster, run_check

VERSION_2_BINARY = os.environ["RAFTVEC_VERSION_2_BINARY"]
C, R = "/collections/c", "/raftvec/collections/c"


def find_problems():
    with Cluster(1, binary=VERSION_2_BINARY) as cluster:

        def upsert_text(text):
            cluster.call(
                "PUT",
                f"{C}/points",
                {
                    "shard_key": "a",
                    "points": [{"id": 1, "vector": {"v1": [1, 1]}, "payload": {"text": text}}],
                },
            )
            return cluster.read_items("c", "a")[1]["version"]

        def restore_collection(binary=None):
            cluster.call("DELETE", C)
            cluster.run_checked("restore", cluster.root / "b", binary=binary)

        cluster.wait_for_version(2)
        cluster.call(
            "PUT",
            C,
            {
                "vectors": {"v1": {"size": 2, "distance": "Dot"}},
                "shard_number": 1,
                "sharding_method": "custom",
            },
        )
        cluster.call("PUT", f"{R}/generations/v2", {"size": 2, "distance": "Dot"})
        upsert_text("first")
        for commands in (
            [],
            ["reshard add-shards c --shard-count 2", "reshard move c --tenant a --shards 1"],
        ):
            for command in [*commands, f"backup c {cluster.root}/b"]:
                cluster.run_checked(*command.split())
            restore_collection()
        cluster.binary = BINARY
        cluster.run_checked("backup", "c", cluster.root / "b", binary=VERSION_2_BINARY)
        source_versions = [upsert_text(f"lost {index}") for index in range(10)]
        cluster.stop_node(0)
        cluster.start_node(0)
        cluster.wait_ready()
        restore_collection(BINARY if IS_CONTROL else VERSION_2_BINARY)
        version = upsert_text("new")
        print(source_versions[0], source_versions[-1], version)
        if version not in source_versions:
            return []
        body = {
            "shard_key": "a",
            "points": [{"id": 1, "version": version, "vector": {"v2": [9, 9]}}],
        }
        return [
            f"version {version} repeats; the stale backfill returns {cluster.call('POST', f'{R}/backfill', body)}"
        ]


run_check(find_problems)
