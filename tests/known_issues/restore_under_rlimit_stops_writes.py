"""Under RLIMIT_DATA, an admitted restore maps more than its estimate, and its nodes then refuse writes.

Four restores run at once, and one fits by its resident memory. `--control` sets the limit with --memory-limit-mib.
"""

import os
import resource
import time

from harness.cluster import Cluster, finish_command
from harness.script import IS_CONTROL, run_script

MEMORY_LIMIT_MIB, TENANT_COUNT = 300, 300
USES_RLIMIT = not IS_CONTROL


def upsert_items(cluster, collection, tenant, item_count):
    """Ids stay in memory, unlike payloads and vectors."""
    points = [{"id": os.urandom(120).hex(), "vector": [i, 1]} for i in range(item_count)]
    return cluster.send(
        0, "PUT", f"/collections/{collection}/points", {"shard_key": tenant, "points": points}
    )


def find_violations():
    with Cluster(
        options=[] if USES_RLIMIT else [f"--memory-limit-mib={MEMORY_LIMIT_MIB}"]
    ) as cluster:
        for name in ("live", "c"):
            cluster.create_collection(name, sharding_method="custom")
        for index in range(TENANT_COUNT):
            if upsert_items(cluster, "c", f"t{index}", 800)[0] == 503:
                break
        cluster.check_command(0, "backup", "c", cluster.root / "backup")
        cluster.call(0, "DELETE", "/collections/c")
        time.sleep(8)
        if USES_RLIMIT:
            for process in cluster.processes.values():
                data_kib = int(
                    open(f"/proc/{process.pid}/status").read().split("VmData:")[1].split()[0]
                )
                limit = (data_kib << 10) + (MEMORY_LIMIT_MIB + 100 << 20)
                resource.prlimit(process.pid, resource.RLIMIT_DATA, (limit, limit))
            time.sleep(2)
        print("before:", cluster.get_status(0)["nodes"][0]["memory"])
        processes = []
        for index in range(4):
            processes.append(
                cluster.start_command(
                    0, "restore", cluster.root / "backup", f"--collection=r{index}"
                )
            )
        deadline = time.monotonic() + 45
        for process in processes:
            print(finish_command(process, max(1, deadline - time.monotonic())))
        time.sleep(8)
        violations = [
            f"n{n} exited with {p.poll()}"
            for n, p in cluster.processes.items()
            if p.poll() is not None
        ]
        if violations:
            return violations
        for node in cluster.get_status(0)["nodes"]:
            print("after:", memory := node["memory"])
            if memory["used_bytes"] > memory["limit_bytes"]:
                violations.append(
                    f"{node['node']['name']} uses {memory['used_bytes'] >> 20} of {memory['limit_bytes'] >> 20} MiB"
                )
        if (response := upsert_items(cluster, "live", "a", 1))[0] != 200:
            violations.append(f"an upsert to another collection gets {response}")
        return violations


run_script(find_violations)
