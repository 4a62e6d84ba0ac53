"""A backup of a one-shard float16 collection by the 0.1.0 command restores with another specification.

No tenant of the restored collection can move to an added shard. The control uses the current command.
"""

import os

from operator_cluster import BINARY, IS_CONTROL, Cluster, run_check


def find_problems() -> list[str]:
    with Cluster() as cluster:
        vectors = {"size": 2, "distance": "Dot", "datatype": "float16"}
        cluster.call("PUT", "/collections/c", {"vectors": vectors, "sharding_method": "custom"})
        cluster.call(
            "PUT",
            "/collections/c/points",
            {"shard_key": "acme", "points": [{"id": 1, "vector": [1, 0]}]},
        )
        binary = BINARY if IS_CONTROL else os.environ["RAFTVEC_OLD_BINARY"]
        status, output = cluster.run_command("backup", "c", cluster.root / "backups", binary=binary)
        if status != 0:
            assert "FAILED_PRECONDITION" in output and not IS_CONTROL, output
            return []
        cluster.run_checked("restore", cluster.root / "backups", "--collection", "restored")
        specs = {
            entry["spec"]["name"]: entry["spec"] for entry in cluster.get_status()["collections"]
        }
        problems = [
            f"the restored {field} is {specs['restored'][field]}; expected {specs['c'][field]}"
            for field in ("generations", "target_shard_item_count")
            if specs["restored"][field] != specs["c"][field]
        ]
        cluster.run_checked("reshard", "add-shards", "restored", "--shard-count", 2)
        status, output = cluster.run_command(
            "reshard", "move", "restored", "--tenant", "acme", "--shards", 1
        )
        return problems + [f"the move to the added shard fails: {output}"] * (status != 0)


run_check(find_problems)
