"""The restore command of 0.2.0 loads a shard on a follower that lacks the memory for it.

Promise: docs/limits.md: a restore that does not fit is refused with MEMORY_FULL.
Trigger: one voter has less memory than the node that receives the shard.
Cause: that command reserves nothing, and only the receiving node reserves for it (journal 1066).
--control uses the command of the tested binary.
"""

import json
import os

from operator_cluster import BINARY, IS_CONTROL, Cluster, run_check, wait_until

OLD_BINARY = os.environ["RAFTVEC_VERSION_2_BINARY"]
# Each tenant's index takes about 45 kB.
TENANT_COUNT, DIMENSION = 6000, 768
SMALL_NODE, MEMORY_LIMIT_MIB = 2, 200


def find_problems() -> list[str]:
    with Cluster(binary=OLD_BINARY) as cluster:
        cluster.wait_for_version(2)
        cluster.run_checked("cluster", "pause")
        spec = {"vectors": {"size": DIMENSION, "distance": "Dot"}, "sharding_method": "custom"}
        cluster.call("PUT", "/collections/c", spec | {"shard_number": 1})
        items_path, backup_path = cluster.root / "items.jsonl", cluster.root / "backup"
        items = (
            {"id": 1, "tenant": f"t{n}", "vector": DIMENSION * [1]} for n in range(TENANT_COUNT)
        )
        items_path.write_text("\n".join(map(json.dumps, items)))
        cluster.run_checked("import", "c", items_path)
        cluster.run_checked("backup", "c", backup_path)
        cluster.call("DELETE", "/collections/c")
        for node in cluster.nodes:
            cluster.stop_node(node)
            options = [f"--memory-limit-mib={MEMORY_LIMIT_MIB}"] if node == SMALL_NODE else []
            cluster.start_node(node, BINARY, options)
            cluster.wait_ready()
        cluster.wait_for_version(3)
        # The small node refuses a shard that it receives itself. Another receives the next collection.
        for name in ("first", "second"):
            arguments = ("restore", backup_path, f"--collection={name}")
            status, output = cluster.run_command(
                *arguments, binary=BINARY if IS_CONTROL else OLD_BINARY
            )
            print(output)
            if status == 0:
                break
            assert "is full" in output, output
        else:
            return []
        wait_until(lambda: cluster.send(SMALL_NODE, "GET", "/readyz?full=true")[0] == 200)
        nodes = {node["node"]["name"]: node for node in cluster.get_status()["nodes"]}
        used_mib = nodes[f"n{SMALL_NODE}"]["memory"]["used_bytes"] >> 20
        print(f"{used_mib=}")
        return (
            [f"a node uses {used_mib} of {MEMORY_LIMIT_MIB} MiB"]
            if used_mib > MEMORY_LIMIT_MIB
            else []
        )


run_check(find_problems)
